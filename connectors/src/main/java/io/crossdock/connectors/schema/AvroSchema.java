package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.crossdock.connectors.schema.AvroEvolution.FieldName;
import io.crossdock.vector.text.JsonScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reads Avro by the writer's schema. The library's datum reader is not used, because it allocates
 * what a damaged message claims to contain, and nests without limit.
 */
final class AvroSchema implements MessageSchema {
  /** An element of an array can take no bytes. */
  private static final int MAX_VALUES_PER_BYTE = 64;

  private final Schema rootSchema;
  private volatile AvroEvolution evolution;

  /** Each of {@code texts} follows those that it refers to, and the last one is the schema. */
  AvroSchema(List<String> texts) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    rootSchema = texts.stream().distinct().map(parser::parse).toList().getLast();
    evolution = new AvroEvolution(rootSchema, List.of());
  }

  AvroEvolution.Version toVersion(int number) {
    return new AvroEvolution.Version(number, rootSchema);
  }

  /** Makes later messages have the defaults and the field names of {@code versions} too. */
  void setVersions(List<AvroEvolution.Version> versions) {
    evolution = new AvroEvolution(rootSchema, versions);
  }

  /** Returns a selected field that has a value only because of a version after {@code version}. */
  Optional<String> findLaterField(int version, FieldSelection selection) {
    return findLaterField(rootSchema, evolution, version, selection, new HashSet<>());
  }

  private Optional<String> findLaterField(
      Schema schema,
      AvroEvolution current,
      int version,
      FieldSelection selection,
      Set<Map.Entry<String, FieldSelection>> visitedRecords) {
    if (schema.getType() != Schema.Type.RECORD) {
      FieldSelection childSelection =
          schema.getType() == Schema.Type.MAP && !selection.isRow()
              ? requireNonNull(selection.findField(""))
              : selection;
      return listChildren(schema).stream()
          .flatMap(child ->
              findLaterField(child, current, version, childSelection, visitedRecords).stream())
          .findFirst();
    } else if (!visitedRecords.add(Map.entry(schema.getFullName(), selection))) {
      return Optional.empty();
    }
    List<FieldName> selectedNames = new ArrayList<>();
    for (Schema.Field field : schema.getFields()) {
      for (FieldName name : selectNames(current.listNames(schema, field), selection)) {
        selectedNames.add(name);
        FieldSelection fieldSelection = requireNonNull(selection.findField(name.name()));
        Optional<String> nested =
            findLaterField(field.schema(), current, version, fieldSelection, visitedRecords);
        if (nested.isPresent()) {
          return nested;
        }
      }
    }
    List<String> writtenNames = selectedNames.stream().map(FieldName::name).toList();
    for (AvroEvolution.AddedField added : current.listAddedFields(schema)) {
      for (FieldName name : selectNames(added.names(), selection)) {
        if (!selection.sharesField(name.name(), writtenNames)) {
          selectedNames.add(name);
          Optional<String> nested =
              findLaterField(
                  added.schema(),
                  added.evolution().get(),
                  version,
                  requireNonNull(selection.findField(name.name())),
                  visitedRecords);
          if (nested.isPresent()) {
            return nested;
          }
        }
      }
    }
    return selectedNames.stream()
        .filter(name -> name.version() > version)
        .map(FieldName::name)
        .findFirst();
  }

  /**
   * Returns the first of {@code names} for each selected field. Only a row reads other names than
   * the first, so that a column outlasts a rename.
   */
  private static List<FieldName> selectNames(List<FieldName> names, FieldSelection selection) {
    if (!selection.isRow() || (names.size() == 1 && !names.getFirst().isReassigned())) {
      return selection.findField(names.getFirst().name()) == null ? List.of() : names.subList(0, 1);
    }
    List<FieldName> selectedNames = new ArrayList<>();
    for (FieldName name : names) {
      if (!name.isReassigned()
          && selection.findField(name.name()) != null
          && !selection.sharesField(name.name(), Lists.transform(selectedNames, FieldName::name))) {
        selectedNames.add(name);
      }
    }
    return selectedNames;
  }

  @Override
  public @Nullable Object decodeMessage(byte[] message, int start, FieldSelection selection)
      throws IOException {
    try {
      Reader reader = new Reader(message, start, evolution, new ValueBudget());
      Object value = reader.readValue(rootSchema, selection, 0);
      if (!reader.decoder.isEnd()) {
        throw new IOException("bytes follow its end");
      }
      return value;
    } catch (AvroRuntimeException | UnsupportedOperationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public long computeFingerprint() {
    StringBuilder text = new StringBuilder(SchemaNormalization.toParsingForm(rootSchema));
    appendLogicalTypes(rootSchema, new HashSet<>(), text);
    return SchemaNormalization.fingerprint64(text.toString().getBytes(UTF_8));
  }

  /** The Parsing Canonical Form omits these, although they change the decoded values. */
  private static void appendLogicalTypes(
      Schema schema, Set<String> visitedRecords, StringBuilder output) {
    output.append(';').append(findLogicalType(schema)).append(' ').append(Reader.getScale(schema));
    if (schema.getType() != Schema.Type.RECORD || visitedRecords.add(schema.getFullName())) {
      listChildren(schema).forEach(child -> appendLogicalTypes(child, visitedRecords, output));
    }
  }

  static List<Schema> listChildren(Schema schema) {
    return switch (schema.getType()) {
      case UNION -> schema.getTypes();
      case ARRAY -> List.of(schema.getElementType());
      case MAP -> List.of(schema.getValueType());
      case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
      default -> List.of();
    };
  }

  private static @Nullable String findLogicalType(Schema schema) {
    String logicalType = schema.getProp("logicalType");
    return logicalType == null ? schema.getProp("connect.name") : logicalType;
  }

  private static final class Reader {
    final BinaryDecoder decoder;
    private final int messageBytes;
    private final AvroEvolution evolution;
    private final ValueBudget budget;
    private long valueCount;

    Reader(byte[] message, int start, AvroEvolution evolution, ValueBudget budget) {
      this.evolution = evolution;
      this.budget = budget;
      decoder = DecoderFactory.get().binaryDecoder(message, start, message.length - start, null);
      messageBytes = message.length;
    }

    /** Without a {@code selection}, only skips the value. */
    @Nullable Object readValue(Schema schema, @Nullable FieldSelection selection, int depth)
        throws IOException {
      if (depth > JsonScanner.MAX_DEPTH
          || ++valueCount > (long) MAX_VALUES_PER_BYTE * messageBytes) {
        throw new IOException(
            "it has more than %d levels, or %d values per byte"
                .formatted(JsonScanner.MAX_DEPTH, MAX_VALUES_PER_BYTE));
      }
      Object value =
          switch (schema.getType()) {
            case NULL -> null;
            case BOOLEAN -> decoder.readBoolean();
            case INT -> decoder.readInt();
            case LONG -> decoder.readLong();
            case FLOAT -> decoder.readFloat();
            case DOUBLE -> decoder.readDouble();
            case STRING -> readString();
            case BYTES -> readBytes(decoder.readLong());
            case FIXED -> readBytes(schema.getFixedSize());
            case ENUM -> readChoice(schema.getEnumSymbols());
            case UNION -> readValue(readChoice(schema.getTypes()), selection, depth);
            case ARRAY -> readArray(schema.getElementType(), selection, depth + 1);
            case MAP -> readMap(schema.getValueType(), selection, depth + 1);
            case RECORD -> readRecord(schema, selection, depth + 1);
          };
      if (selection == null || !schema.hasProps()) {
        return value;
      }
      return LogicalTypes.applyType(
          findLogicalType(schema), value instanceof byte[] ? getScale(schema) : 0, value);
    }

    private static int getScale(Schema schema) {
      Object scale = schema.getObjectProp("scale");
      if (scale == null
          && schema.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters) {
        scale = parameters.get("scale");
      }
      return requireNonNullElse(Ints.tryParse(String.valueOf(scale)), 0);
    }

    private Map<String, @Nullable Object> readRecord(
        Schema schema, @Nullable FieldSelection selection, int depth) throws IOException {
      Map<String, @Nullable Object> fields = new LinkedHashMap<>();
      for (Schema.Field field : schema.getFields()) {
        if (selection == null) {
          readValue(field.schema(), null, depth);
        } else {
          readField(
              field.schema(),
              selectNames(evolution.listNames(schema, field), selection),
              selection,
              depth,
              fields);
        }
      }
      if (selection != null) {
        budget.reserveCollection();
        if (fields.isEmpty() && !schema.getFields().isEmpty()) {
          // A source rejects an event that has only undeclared fields.
          fields.put(schema.getFields().getFirst().name(), null);
        }
        addDefaults(schema, selection, depth, fields);
      }
      return fields;
    }

    /** Adds the value to {@code fields} under each of {@code names}, which are selected. */
    private void readField(
        Schema schema,
        List<FieldName> names,
        FieldSelection selection,
        int depth,
        Map<String, @Nullable Object> fields)
        throws IOException {
      FieldSelection fieldSelection = null;
      for (FieldName name : names) {
        FieldSelection named = selection.findField(name.name());
        fieldSelection =
            fieldSelection == null || fieldSelection.equals(named) ? named : FieldSelection.ALL;
      }
      Object value = readValue(schema, fieldSelection, depth);
      for (FieldName name : names) {
        budget.reserveValue();
        fields.put(name.name(), value);
      }
    }

    private void addDefaults(
        Schema schema, FieldSelection selection, int depth, Map<String, @Nullable Object> fields)
        throws IOException {
      for (AvroEvolution.AddedField added : evolution.listAddedFields(schema)) {
        List<FieldName> names =
            selectNames(added.names(), selection).stream()
                .filter(name -> !selection.sharesField(name.name(), fields.keySet()))
                .toList();
        if (!names.isEmpty()) {
          // A record without fields has no bytes, which would admit no value.
          byte[] bytes = Arrays.copyOf(added.encodedDefault(), added.encodedDefault().length + 1);
          new Reader(bytes, 0, added.evolution().get(), budget)
              .readField(added.schema(), names, selection, depth, fields);
        }
      }
    }

    private List<@Nullable Object> readArray(
        Schema elementSchema, @Nullable FieldSelection selection, int depth) throws IOException {
      List<@Nullable Object> elements = new ArrayList<>();
      for (long count = decoder.readArrayStart(); count > 0; count = decoder.arrayNext()) {
        for (long i = 0; i < count; i++) {
          Object element = readValue(elementSchema, selection, depth);
          if (selection != null) {
            budget.reserveValue();
            elements.add(element);
          }
        }
      }
      return elements;
    }

    private Map<String, @Nullable Object> readMap(
        Schema valueSchema, @Nullable FieldSelection selection, int depth) throws IOException {
      Map<String, @Nullable Object> entries = new LinkedHashMap<>();
      if (selection != null) {
        budget.reserveCollection();
      }
      for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
        for (long i = 0; i < count; i++) {
          String key = readString();
          Object value =
              readValue(valueSchema, selection == null ? null : selection.findField(key), depth);
          if (selection != null) {
            budget.reserveValue();
            entries.put(key, value);
          }
        }
      }
      return entries;
    }

    private <T> T readChoice(List<T> choices) throws IOException {
      int index = decoder.readInt();
      if (index < 0 || index >= choices.size()) {
        throw new IOException("a union or enum has no index " + index);
      }
      return choices.get(index);
    }

    private String readString() throws IOException {
      byte[] bytes = readBytes(decoder.readLong());
      String text = new String(bytes, UTF_8);
      if (text.indexOf(0xFFFD) >= 0 && !Arrays.equals(bytes, text.getBytes(UTF_8))) {
        throw new IOException("a string is not UTF-8");
      }
      return text;
    }

    private byte[] readBytes(long length) throws IOException {
      if (length < 0 || length > messageBytes) {
        throw new IOException("a value has the length " + length);
      }
      byte[] bytes = new byte[(int) length];
      decoder.readFixed(bytes);
      return bytes;
    }
  }
}

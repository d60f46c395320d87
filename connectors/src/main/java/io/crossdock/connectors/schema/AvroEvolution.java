package io.crossdock.connectors.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * What the other versions of a subject add to the records of one: the defaults of later fields, and
 * the other names of renamed ones. A further version only adds to that. Immutable.
 */
final class AvroEvolution {
  static final AvroEvolution NONE = new AvroEvolution();

  /** A schema of a subject. Its {@code number} is positive, and increases with registration. */
  record Version(int number, Schema schema) {}

  /**
   * @param version the first with the name; 0 if the writer's schema or an earlier one has it
   * @param isReassigned whether a later version gave the name to another field
   */
  record FieldName(String name, int version, boolean isReassigned) {
    FieldName(String name, int version) {
      this(name, version, false);
    }
  }

  /**
   * @param encodedDefault the default in Avro's binary encoding
   * @param evolution what still later versions add to the records in the default
   */
  @SuppressWarnings("ArrayRecordComponent")
  record AddedField(
      Schema schema,
      byte[] encodedDefault,
      List<FieldName> names,
      Supplier<AvroEvolution> evolution) {}

  /** Both by the full name of the writer's record. */
  private final ListMultimap<String, AddedField> addedFields = ArrayListMultimap.create();

  private final Table<String, String, List<FieldName>> fieldNames = HashBasedTable.create();

  private AvroEvolution() {}

  /** If {@code versions}, which ascend, lack {@code writerSchema}, it precedes them. */
  AvroEvolution(Schema writerSchema, List<Version> versions) {
    String writerText = writerSchema.toString();
    int writerIndex =
        Iterables.indexOf(versions, version -> version.schema().toString().equals(writerText));
    for (Schema written : listRecords(writerSchema)) {
      for (Schema.Field field : written.getFields()) {
        List<FieldName> names = new ArrayList<>(List.of(new FieldName(field.name(), 0)));
        addAliases(written, field, names);
        fieldNames.put(written.getFullName(), field.name(), names);
      }
      addEarlierNames(written, versions.subList(0, Math.max(0, writerIndex)));
      addLaterFields(written, versions.subList(writerIndex + 1, versions.size()));
    }
  }

  List<AddedField> listAddedFields(Schema record) {
    return addedFields.isEmpty() ? List.of() : addedFields.get(record.getFullName());
  }

  /** Returns the field's own name, followed by its others. */
  List<FieldName> listNames(Schema record, Schema.Field field) {
    List<FieldName> names = fieldNames.get(record.getFullName(), field.name());
    return names == null ? List.of(new FieldName(field.name(), 0)) : names;
  }

  private static void addAliases(Schema written, Schema.Field field, List<FieldName> names) {
    field.aliases().stream()
        .filter(alias -> written.getField(alias) == null)
        .forEach(alias -> addName(names, new FieldName(alias, 0)));
  }

  private static void addName(List<FieldName> names, FieldName added) {
    if (names.stream()
        .noneMatch(known -> known.name().equals(added.name()) && !known.isReassigned())) {
      names.add(added);
    }
  }

  private void addEarlierNames(Schema written, List<Version> earlierVersions) {
    Schema successor = written;
    for (Version version : earlierVersions.reversed()) {
      Schema earlier = findRecord(version.schema(), successor, (a, b) -> isSuccessor(b, a));
      if (earlier == null) {
        continue;
      }
      successor = earlier;
      for (List<FieldName> names : fieldNames.row(written.getFullName()).values()) {
        earlier.getFields().stream()
            .filter(field -> names.contains(new FieldName(field.name(), 0)))
            .toList()
            .forEach(field -> addAliases(written, field, names));
      }
    }
  }

  private void addLaterFields(Schema written, List<Version> laterVersions) {
    // The names of a field, under each name that it has had since the writer's version.
    Map<String, List<FieldName>> knownFields =
        new LinkedHashMap<>(fieldNames.row(written.getFullName()));
    Schema predecessor = written;
    for (Version version : laterVersions) {
      Schema later = findRecord(version.schema(), predecessor, AvroEvolution::isSuccessor);
      if (later == null) {
        continue;
      }
      reassignNames(predecessor, later, knownFields);
      predecessor = later;
      for (Schema.Field field : later.getFields()) {
        List<FieldName> names = findKnownField(later, field, knownFields);
        if (names == null && field.hasDefaultValue()) {
          names = new ArrayList<>();
          if (!JsonProperties.NULL_VALUE.equals(field.defaultVal())) {
            Supplier<AvroEvolution> evolution =
                Suppliers.memoize(() ->
                    new AvroEvolution(
                        field.schema(),
                        laterVersions.stream()
                            .filter(other -> other.number() > version.number())
                            .toList()));
            addedFields.put(
                written.getFullName(),
                new AddedField(field.schema(), encodeDefault(field), names, evolution));
          }
        }
        if (names != null) {
          addName(names, new FieldName(field.name(), version.number()));
          knownFields.put(field.name(), names);
        }
      }
    }
  }

  /**
   * Applies the new aliases of {@code later} that outrank their field's known name: one that the
   * writer lacks, or that another new alias renames, as in a swap.
   */
  private static void reassignNames(
      Schema predecessor, Schema later, Map<String, List<FieldName>> knownFields) {
    Map<String, List<FieldName>> previousFields = Map.copyOf(knownFields);
    Map<String, String> newAliasesByName = new LinkedHashMap<>();
    for (Schema.Field field : later.getFields()) {
      Schema.Field previous = predecessor.getField(field.name());
      field.aliases().stream()
          .filter(alias -> previousFields.containsKey(alias) && !alias.equals(field.name()))
          .filter(alias -> previous == null || !previous.aliases().contains(alias))
          .findFirst()
          .ifPresent(alias -> newAliasesByName.put(field.name(), alias));
    }
    newAliasesByName.forEach((name, alias) -> {
      List<FieldName> ownNames = previousFields.get(name);
      List<FieldName> aliasNames = requireNonNull(previousFields.get(alias));
      if (ownNames == null) {
        knownFields.put(name, aliasNames);
      } else if (!ownNames.equals(aliasNames)
          && (newAliasesByName.containsValue(name)
              || (!isWritten(ownNames) && isWritten(aliasNames)))) {
        ownNames.replaceAll(
            own -> own.name().equals(name) ? new FieldName(name, own.version(), true) : own);
        knownFields.put(name, aliasNames);
      }
    });
  }

  private static boolean isWritten(List<FieldName> names) {
    return names.getFirst().version() == 0;
  }

  /** Like a column, a field also matches in another letter case. */
  private static @Nullable List<FieldName> findKnownField(
      Schema record, Schema.Field field, Map<String, List<FieldName>> knownFields) {
    return Stream.of(
            Stream.of(field.name()),
            field.aliases().stream(),
            knownFields.keySet().stream()
                .filter(
                    name -> name.equalsIgnoreCase(field.name()) && record.getField(name) == null))
        .flatMap(Function.identity())
        .map(knownFields::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Schema findRecord(
      Schema root, Schema record, BiPredicate<Schema, Schema> matcher) {
    return listRecords(root).stream()
        .filter(candidate -> matcher.test(record, candidate))
        .max(
            Comparator.comparing(candidate -> candidate.getFullName().equals(record.getFullName())))
        .orElse(null);
  }

  /** Avro resolves records by their unqualified names and their aliases. */
  private static boolean isSuccessor(Schema earlier, Schema later) {
    return later.getName().equals(earlier.getName())
        || later.getAliases().contains(earlier.getFullName())
        || later.getAliases().contains(earlier.getName());
  }

  private static byte[] encodeDefault(Schema.Field field) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    GenericData data = new GenericData();
    try {
      new GenericDatumWriter<>(field.schema(), data)
          .write(
              data.getDefaultValue(field), EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static List<Schema> listRecords(Schema root) {
    Map<String, Schema> recordsByName = new LinkedHashMap<>();
    collectRecords(root, recordsByName);
    return List.copyOf(recordsByName.values());
  }

  private static void collectRecords(Schema schema, Map<String, Schema> recordsByName) {
    if (schema.getType() != Schema.Type.RECORD
        || recordsByName.putIfAbsent(schema.getFullName(), schema) == null) {
      AvroSchema.listChildren(schema).forEach(child -> collectRecords(child, recordsByName));
    }
  }
}

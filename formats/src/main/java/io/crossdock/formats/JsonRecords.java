package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.json.JsonMapper;

/** Splits a JSON file, a sequence of objects or an array of them, into its objects. */
public final class JsonRecords {
  static final JsonMapper MAPPER = JsonMapper.builder().build();

  private final TextInput input;
  private final JsonParser parser;
  private final Map<String, DataType> typesByName = new HashMap<>();
  private final Set<String> objectKeys = new HashSet<>();
  private final boolean hasInferredColumns;
  private final List<String> emptyColumnNames;
  private final List<TableColumn> columns;

  /** Reads the lines up to the first that it declines. {@code parser} reads the rest. */
  private @Nullable PlainObjectScanner scanner;

  private long scannedLineCount;
  private long line = 1;
  private final List<String> columnNames;

  /** The indexes of the columns whose key an object has had. */
  private final BitSet foundColumns = new BitSet();

  private @Nullable String firstUnknownKey;
  private long unknownKeyLine;
  private final NestedKeys nestedKeys;
  private Consumer<String> keyListener = _ -> {};

  /** Creates a reader of a sample, which does not compare the objects with {@code columns}. */
  JsonRecords(TextInput input, List<TableColumn> columns) {
    this(input, columns, false, List.of());
  }

  /** Creates a reader that rejects a member that inferred {@code columns} cannot hold. */
  public JsonRecords(TextInput input, FilePart part, List<TableColumn> columns, TextFormat format)
      throws IOException {
    this(
        input,
        columns,
        format.header() == TextFormat.Header.MATCH,
        format.sample() == null ? List.of() : format.sample().emptyColumnNames());
    new RecordBoundaries(input, 0).selectJsonPart(part);
    if (typesByName.size() == columns.size()) {
      scanner = new PlainObjectScanner(columns, hasInferredColumns, emptyColumnNames);
    }
  }

  private JsonRecords(
      TextInput input,
      List<TableColumn> columns,
      boolean hasInferredColumns,
      List<String> emptyColumnNames) {
    this.hasInferredColumns = hasInferredColumns;
    this.emptyColumnNames = emptyColumnNames;
    columns.forEach(
        column -> typesByName.putIfAbsent(column.name().toLowerCase(Locale.ROOT), column.type()));
    this.input = input;
    this.columns = columns;
    nestedKeys = new NestedKeys(columns);
    columnNames =
        columns.stream().map(column -> column.name().toLowerCase(Locale.ROOT)).distinct().toList();
    parser = MAPPER.createParser(input);
  }

  /** {@link #appendObject} passes each top-level key to {@code listener}. */
  public void setKeyListener(Consumer<String> listener) {
    keyListener = listener;
    scanner = null;
  }

  /** Returns the first line of the last object. */
  public long getLine() {
    return line;
  }

  /** Appends the next object as UTF-8, or returns false at the end. */
  public boolean appendObject(BytesVector objects) throws IOException {
    if (scanner != null) {
      byte[] data = input.peekBytes();
      int start = input.getPosition();
      int end = scanner.scanLine(data, start);
      if (end != PlainObjectScanner.NO_MATCH) {
        objects.appendBytes(data, start, end - 1 - start);
        line = ++scannedLineCount;
        nestedKeys.recordObject(data, start, end - 1 - start, line);
        input.skipToLine(end);
        foundColumns.or(scanner.getPresentColumns());
        recordUnknownKey(scanner.findUnknownKey());
        return true;
      }
      scanner = null;
    }
    byte[] object = readObject();
    if (object != null) {
      objects.appendBytes(object);
    }
    return object != null;
  }

  /** Returns the next object as UTF-8, or null at the end. */
  byte @Nullable [] readObject() {
    input.beginRecord(line);
    try {
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY
              && parser.streamReadContext().getNestingDepth() == 1)) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      line = scannedLineCount + parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw input.createError(SqlState.BAD_COPY_FILE_FORMAT, line, "expected a JSON object");
      }
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (JsonGenerator generator = MAPPER.createGenerator(bytes)) {
        copyObject(generator);
      }
      byte[] object = bytes.toByteArray();
      nestedKeys.recordObject(object, 0, object.length, line);
      return object;
    } catch (JacksonException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw new UncheckedIOException(cause);
      }
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          scannedLineCount + parser.currentLocation().getLineNr(),
          "invalid JSON or invalid bytes for the option encoding: " + failure.getOriginalMessage());
    }
  }

  /**
   * At the end of a part, fails if the file has an unknown key, and no object has the key of some
   * column. That key is probably misspelt, and the column would be NULL. The same holds for the
   * fields of each ROW type.
   */
  public void checkColumnKeys() throws IOException {
    NestedKeys.Mismatch mismatch =
        firstUnknownKey == null || hasAllColumns()
            ? nestedKeys.findMismatch()
            : new NestedKeys.Mismatch(unknownKeyLine, describeMissingKey());
    if (mismatch == null) {
      return;
    } else if (input.hasFileStart() && input.hasFileEnd()) {
      throw input.createError(SqlState.BAD_COPY_FILE_FORMAT, mismatch.line(), mismatch.message());
    }
    input.selectRange(0, input.getFileSize());
    JsonRecords wholeFile = new JsonRecords(input, columns);
    while (!(wholeFile.hasAllColumns() && wholeFile.nestedKeys.hasAllFields())
        && wholeFile.readObject() != null) {
      // Reading an object records its keys.
    }
    wholeFile.checkColumnKeys();
    input.selectRange(input.getFileSize(), input.getFileSize());
  }

  private boolean hasAllColumns() {
    return foundColumns.cardinality() == columnNames.size();
  }

  private String describeMissingKey() {
    return foundColumns.isEmpty()
        ? "no key of the file, such as \"%s\", names a column; remove any object that encloses the rows, or set the option empty_rows to 'keep' for rows of NULLs"
            .formatted(firstUnknownKey)
        : "the key \"%s\" names no column, and no object has the column \"%s\"; correct the key, or give COPY a column list without that column"
            .formatted(firstUnknownKey, columnNames.get(foundColumns.nextClearBit(0)));
  }

  private void recordUnknownKey(@Nullable String key) {
    if (firstUnknownKey == null) {
      firstUnknownKey = key;
      unknownKeyLine = line;
    }
  }

  private void recordKey(String key) {
    String name = key.toLowerCase(Locale.ROOT);
    if (!typesByName.containsKey(name)) {
      recordUnknownKey(key);
    } else if (!hasAllColumns()) {
      foundColumns.set(columnNames.indexOf(name));
    }
  }

  /** Copies numbers as text, which keeps all their digits. */
  private void copyObject(JsonGenerator generator) {
    objectKeys.clear();
    do {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.PROPERTY_NAME
          && generator.streamWriteContext().getNestingDepth() == 1) {
        keyListener.accept(parser.currentName());
        recordKey(parser.currentName());
      }
      if (hasInferredColumns
          && generator.streamWriteContext().getNestingDepth() == 1
          && (token.isScalarValue() || token.isStructStart())) {
        checkMember();
      }
      if (token == JsonToken.VALUE_STRING
          && parser.getString().indexOf(0) >= 0
          && getValueType(parser.streamReadContext()).kind() == TypeKind.TEXT) {
        throw input.createError(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE, line, "text cannot contain NUL");
      } else if (token.isNumeric()) {
        generator.writeNumber(parser.getString());
      } else {
        generator.copyCurrentEvent(parser);
      }
    } while (!generator.streamWriteContext().inRoot() && parser.nextToken() != null);
  }

  /** Fails unless an inferred column can hold the current value. */
  private void checkMember() {
    String name = parser.currentName().toLowerCase(Locale.ROOT);
    DataType type = typesByName.get(name);
    if (type == null) {
      throw createMemberError("is absent from the sample from which the columns were inferred");
    } else if (!objectKeys.add(name)) {
      throw createMemberError("occurs twice in the object, ignoring letter case");
    } else if (parser.currentToken() != JsonToken.VALUE_NULL && !hasInferredType(name, type)) {
      throw createMemberError(
          "has the value %s, which the inferred type %s cannot hold"
              .formatted(parser.getString(), type));
    } else if (type.kind() == TypeKind.TIMESTAMPTZ && parser.hasToken(JsonToken.VALUE_STRING)) {
      try {
        AmbiguousColumns.checkZoneOffset(parser.getString());
      } catch (QueryException failure) {
        throw input.createValueError(
            scannedLineCount + parser.currentTokenLocation().getLineNr(), name, failure);
      }
    }
  }

  private boolean hasInferredType(String name, DataType type) {
    JsonToken token = parser.currentToken();
    return switch (type.kind()) {
      case BOOLEAN -> token.isBoolean();
      case BIGINT, DOUBLE, NUMERIC ->
          token == JsonToken.VALUE_NUMBER_FLOAT
              ? !(type.equals(DataType.DOUBLE)
                  && ColumnInference.isJsonFloatRounded(parser.getString()))
              : (token.isNumeric() && ColumnInference.isNumberOfType(parser.getString(), type));
      case TEXT ->
          !emptyColumnNames.contains(name)
              || (token == JsonToken.VALUE_STRING
                  && ColumnInference.inferStringType(parser.getString()).equals(type));
      default -> !token.isScalarValue() || ColumnInference.isReadableAs(parser.getString(), type);
    };
  }

  private QueryException createMemberError(String cause) {
    return input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        scannedLineCount + parser.currentTokenLocation().getLineNr(),
        "the key \"%s\" %s; set the option columns".formatted(parser.currentName(), cause));
  }

  /** Returns the strings of the sample, at any depth, that are read as dates or timestamps. */
  public List<String> listSampleDates() {
    List<String> dates = new ArrayList<>();
    try (JsonParser sample = MAPPER.createParser(input.getSample())) {
      for (JsonToken token = sample.nextToken(); token != null; token = sample.nextToken()) {
        if (token == JsonToken.VALUE_STRING
            && DateFormat.isDateType(getValueType(sample.streamReadContext()))) {
          dates.add(sample.getString().strip());
        }
      }
    } catch (JacksonException _) {
      // The sample ends within a value, or the full read reports the error.
    }
    return dates;
  }

  /** Returns the type of the current value of {@code context}, or UNKNOWN if no column has it. */
  private DataType getValueType(TokenStreamContext context) {
    if (context.inRoot()) {
      return DataType.UNKNOWN;
    }
    TokenStreamContext parent = context.getParent();
    if (context.inObject()
        && (parent.inRoot() || (parent.inArray() && parent.getParent().inRoot()))) {
      return typesByName.getOrDefault(
          context.currentName().toLowerCase(Locale.ROOT), DataType.UNKNOWN);
    }
    DataType container = getValueType(parent);
    return switch (container.kind()) {
      case ARRAY -> container.getElementType();
      case MAP -> container.getElementType().fields().getLast().type();
      default ->
          container.fields().stream()
              .filter(field -> field.name().equalsIgnoreCase(context.currentName()))
              .map(DataType.Field::type)
              .findFirst()
              .orElse(DataType.UNKNOWN);
    };
  }
}

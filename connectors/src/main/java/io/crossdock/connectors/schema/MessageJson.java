package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonScanner;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes decoded messages as JSON, so that one decoder converts every format to SQL values. A
 * <i>message value</i> is null, a string, number, boolean, byte array, {@link TemporalValue},
 * {@link JsonText} or {@link UnreadableValue}, or a list or map of these. Not thread-safe.
 */
public final class MessageJson {
  private static final int MAX_JSON_MEBIBYTES = 32;

  /** Bounds the heap of a parsed document, as {@link ValueBudget} does for the other formats. */
  private static final int MAX_TOKEN_COUNT = 1 << 21;

  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.threadLocalPool())
                  .rootValueSeparator("")
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /** A string that contains a JSON document. */
  record JsonText(String text) {}

  /** Makes its record invalid if a column reads it. */
  record UnreadableValue(String reason) {}

  /**
   * How a message encodes the values that have no logical type.
   *
   * @param isDebezium whether a value has the encoding that Debezium uses for its column's type
   * @param isChange whether the message changes a stored row, like Debezium's flattened ones
   * @param hasBase64Decimals whether a string can be an undecoded decimal
   * @param binaryMode null if the source does not declare Debezium's encoding of bytes
   */
  public record Dialect(
      boolean isDebezium,
      boolean isChange,
      boolean hasSchema,
      boolean hasBase64Decimals,
      SourceEncoding.@Nullable BinaryMode binaryMode) {
    public static Dialect forMessage(SourceEncoding encoding, boolean hasSchema) {
      boolean isDebezium = encoding.envelope() == SourceEncoding.Envelope.DEBEZIUM;
      return new Dialect(
          isDebezium,
          encoding.envelope() != SourceEncoding.Envelope.NONE,
          hasSchema,
          isDebezium && !hasSchema && !encoding.hasTextDecimals(),
          encoding.binaryMode());
    }
  }

  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final IdentityHashMap<DataType, FieldNames> namesByRowType = new IdentityHashMap<>();

  /** Null after a failure, which leaves a generator inside a value. */
  private @Nullable JsonGenerator idleGenerator;

  /** Returns the error of a record that goes to the error table. */
  public static QueryException createInvalid(String reason) {
    return new QueryException(SqlState.INVALID_TEXT_REPRESENTATION, reason);
  }

  /** Returns the message value of a JSON document. */
  static @Nullable Object parseJson(byte[] data, int start, int end) {
    try {
      return MAPPER.readValue(data, start, end - start, Object.class);
    } catch (JacksonException e) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid JSON: " + e.getOriginalMessage(), e);
    } catch (NumberFormatException e) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a JSON number is out of range", e);
    }
  }

  /** Returns the JSON object with the members {@code texts}. */
  public static byte[] formatTexts(Map<String, @Nullable String> texts) {
    return MAPPER.writeValueAsBytes(texts);
  }

  /** Returns the JSON that is read as {@code value} by a column of {@code type}. */
  public byte[] formatValue(@Nullable Object value, DataType type, Dialect dialect) {
    buffer.reset();
    JsonGenerator json = idleGenerator == null ? MAPPER.createGenerator(buffer) : idleGenerator;
    idleGenerator = null;
    try {
      writeValue(json, value, type, dialect);
      json.flush();
      idleGenerator = json;
      return buffer.toByteArray();
    } catch (JacksonException e) {
      throw new QueryException(SqlState.INVALID_TEXT_REPRESENTATION, e.getOriginalMessage(), e);
    } finally {
      if (buffer.size() > MAX_RETAINED_BUFFER_BYTES) {
        buffer = new ByteArrayOutputStream();
        idleGenerator = null;
      }
    }
  }

  private void writeValue(
      JsonGenerator json, @Nullable Object value, DataType type, Dialect dialect) {
    // A schema can repeat a long name or default for each element of a message.
    if (buffer.size() > MAX_JSON_MEBIBYTES << 20) {
      throw ValueBudget.createTooLarge(MAX_JSON_MEBIBYTES, "as JSON");
    }
    boolean isDebezium = dialect.isDebezium();
    if (dialect.isChange()) {
      DebeziumValues.checkAvailable(value);
    }
    if (dialect.hasBase64Decimals() && type.isNumber() && value instanceof String text) {
      DebeziumValues.checkNotBase64(text);
    }
    switch (value) {
      case null -> json.writeNull();
      case String text when isDebezium && type.isJson() ->
          writeValue(json, new JsonText(text), type, dialect);
      case String text
          when (isDebezium || dialect.binaryMode() != null) && type.kind() == TypeKind.BYTEA ->
          writeValue(json, DebeziumValues.decodeBinary(text, dialect.binaryMode()), type, dialect);
      case String text -> json.writeString(text);
      case Integer dayCount when isDebezium && type.kind() == TypeKind.DATE ->
          writeValue(json, TemporalValue.ofDate(dayCount), type, dialect);
      // The shortest digits identify a floating-point number only within its own type.
      case Float number when type.kind() == TypeKind.DOUBLE ->
          json.writeNumber(number.doubleValue());
      case Number number when isFloatingPointInteger(number, type) ->
          json.writeNumber(number.longValue());
      case Integer number -> json.writeNumber(number);
      case Long number -> json.writeNumber(number);
      case Float number -> json.writeNumber(number);
      case Double number -> json.writeNumber(number);
      case BigDecimal number when number.scale() > 0 && number.scale() <= DataType.MAX_PRECISION ->
          json.writeNumber(number.toPlainString());
      case Number number -> json.writeNumber(number.toString());
      case UnreadableValue(String reason) -> throw createInvalid(reason);
      case Boolean flag -> json.writeBoolean(flag);
      case TemporalValue time when type.isNumber() -> json.writeNumber(time.count());
      case TemporalValue time -> json.writeString(time.formatLiteral(type));
      case byte[] bytes when !isDebezium && type.kind() == TypeKind.TEXT ->
          json.writeString(decodeText(bytes));
      case byte[] bytes -> json.writeString(formatBytes(bytes));
      case JsonText(String text) when type.isJson() && text.strip().equals("null") ->
          json.writeString(JsonDecoder.JSON_NULL_MARKER);
      case JsonText(String text) when type.isJson() || type.isNested() -> {
        byte[] document = text.getBytes(UTF_8);
        JsonScanner scanner = new JsonScanner().reset(document, 0, document.length);
        scanner.skipValue();
        scanner.expectEnd();
        json.writeRawValue(text);
      }
      case JsonText(String text) -> json.writeString(text);
      case List<?> entries when type.kind() == TypeKind.MAP ->
          writeMembers(json, collectEntries(entries), type, dialect);
      case Map<?, ?> entries when isEntryArray(type) ->
          writeValue(json, listEntries(entries), type, dialect);
      case List<?> elements -> {
        json.writeStartArray();
        for (Object element : elements) {
          writeValue(
              json,
              element,
              type.kind() == TypeKind.ARRAY ? type.getElementType() : DataType.UNKNOWN,
              dialect);
        }
        json.writeEndArray();
      }
      default -> writeMembers(json, (Map<?, ?>) value, type, dialect);
    }
  }

  /** Returns true if {@code number} is a float or double that an exact type reads as a long. */
  private static boolean isFloatingPointInteger(Number number, DataType type) {
    return (number instanceof Float || number instanceof Double)
        && (type.isInteger() || type.kind() == TypeKind.NUMERIC)
        && Math.rint(number.doubleValue()) == number.doubleValue()
        && number.doubleValue() >= -0x1p63
        && number.doubleValue() < 0x1p63;
  }

  /** In Avro and Protobuf, a field can change between string and bytes. */
  private static String decodeText(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (!Arrays.equals(bytes, text.getBytes(UTF_8))) {
      throw createInvalid("a binary value is not UTF-8; declare its column as BYTEA");
    }
    return text;
  }

  /** Kafka Connect writes a map whose keys are not strings as records of a key and a value. */
  private static Map<String, @Nullable Object> collectEntries(List<?> records) {
    Map<String, @Nullable Object> entries = new LinkedHashMap<>();
    for (Object element : records) {
      if (!(element instanceof Map<?, ?> entry && entry.keySet().equals(Set.of("key", "value")))) {
        throw createInvalid("an entry of a map is not a record of a key and a value");
      }
      entries.put(formatKey(entry.get("key")), entry.get("value"));
    }
    return entries;
  }

  /** A Protobuf map is also a repeated message of a key and a value. */
  private static boolean isEntryArray(DataType type) {
    return type.kind() == TypeKind.ARRAY
        && type.getElementType().fields().stream()
            .anyMatch(field ->
                field.name().equalsIgnoreCase("key") || field.name().equalsIgnoreCase("value"));
  }

  private static List<Map<String, @Nullable Object>> listEntries(Map<?, ?> entries) {
    List<Map<String, @Nullable Object>> records = new ArrayList<>();
    entries.forEach((key, value) -> {
      records.add(new LinkedHashMap<>());
      records.getLast().put("key", key);
      records.getLast().put("value", value);
    });
    return records;
  }

  private static String formatKey(@Nullable Object key) {
    return switch (key) {
      case String text -> text;
      case Number number -> number.toString();
      case Boolean flag -> flag.toString();
      case TemporalValue time -> time.formatLiteral(DataType.UNKNOWN);
      case byte[] bytes -> formatBytes(bytes);
      case null, default -> throw createInvalid("a key of a map is null or not a scalar");
    };
  }

  private static String formatBytes(byte[] bytes) {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }

  /** An undeclared field of a row becomes null, so that its value cannot fail. */
  private void writeMembers(JsonGenerator json, Map<?, ?> members, DataType type, Dialect dialect) {
    FieldNames names =
        type.kind() == TypeKind.ROW
            ? namesByRowType.computeIfAbsent(type, _ -> new FieldNames(type.fields()))
            : null;
    json.writeStartObject();
    members.forEach((key, value) -> {
      String name = String.valueOf(key);
      json.writeName(name);
      if (names == null) {
        writeValue(
            json,
            value,
            type.kind() == TypeKind.MAP
                ? type.getElementType().fields().getLast().type()
                : DataType.UNKNOWN,
            dialect);
        return;
      }
      int index = names.findField(name);
      if (index < 0) {
        json.writeNull();
      } else {
        writeValue(json, value, type.fields().get(index).type(), dialect);
      }
    });
    json.writeEndObject();
  }
}

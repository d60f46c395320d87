package io.crossdock.connectors.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonScanner;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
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
  static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.threadLocalPool())
                  .rootValueSeparator("")
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  /** A string that contains a JSON document. */
  record JsonText(String text) {}

  /** Makes its record invalid if a column reads it. */
  record UnreadableValue(String reason) {}

  private final boolean isDebezium;
  private final boolean hasBase64Decimals;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final IdentityHashMap<DataType, FieldNames> namesByRowType = new IdentityHashMap<>();

  /** Null after a failure, which leaves a generator inside a value. */
  private @Nullable JsonGenerator idleGenerator;

  /**
   * With {@code isDebezium}, a value without a logical type has the encoding that Debezium uses for
   * its column's type. With {@code hasBase64Decimals}, a string can be an undecoded decimal.
   */
  public MessageJson(boolean isDebezium, boolean hasBase64Decimals) {
    this.isDebezium = isDebezium;
    this.hasBase64Decimals = hasBase64Decimals;
  }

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

  /** Returns the JSON that is read as {@code value} by a column of {@code type}. */
  public byte[] formatValue(@Nullable Object value, DataType type) {
    buffer.reset();
    JsonGenerator json = idleGenerator == null ? MAPPER.createGenerator(buffer) : idleGenerator;
    idleGenerator = null;
    try {
      writeValue(json, value, type);
      json.flush();
      idleGenerator = json;
    } catch (JacksonException e) {
      throw new QueryException(SqlState.INVALID_TEXT_REPRESENTATION, e.getOriginalMessage(), e);
    }
    return buffer.toByteArray();
  }

  private void writeValue(JsonGenerator json, @Nullable Object value, DataType type) {
    if (isDebezium) {
      DebeziumValues.checkAvailable(value);
    }
    if (hasBase64Decimals && type.isNumber() && value instanceof String text) {
      DebeziumValues.checkNotBase64(text);
    }
    switch (value) {
      case null -> json.writeNull();
      case String text when isDebezium && type.isJson() ->
          writeValue(json, new JsonText(text), type);
      case String text when isDebezium && type.kind() == TypeKind.BYTEA ->
          writeValue(json, ConnectJson.decodeBase64(text), type);
      case String text -> json.writeString(text);
      case Integer dayCount when isDebezium && type.kind() == TypeKind.DATE ->
          writeValue(json, TemporalValue.ofDate(dayCount), type);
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
      case TemporalValue time -> json.writeString(time.formatLiteral());
      case byte[] bytes -> json.writeString("\\x" + HexFormat.of().formatHex(bytes));
      case JsonText(String text) when type.isJson() || type.isNested() -> {
        byte[] document = text.getBytes(UTF_8);
        JsonScanner scanner = new JsonScanner().reset(document, 0, document.length);
        scanner.skipValue();
        scanner.expectEnd();
        json.writeRawValue(text);
      }
      case JsonText(String text) -> json.writeString(text);
      case List<?> elements -> {
        json.writeStartArray();
        for (Object element : elements) {
          writeValue(
              json,
              element,
              type.kind() == TypeKind.ARRAY ? type.getElementType() : DataType.UNKNOWN);
        }
        json.writeEndArray();
      }
      default -> writeMembers(json, (Map<?, ?>) value, type);
    }
  }

  /** An undeclared field of a row becomes null, so that its value cannot fail. */
  private void writeMembers(JsonGenerator json, Map<?, ?> members, DataType type) {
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
                : DataType.UNKNOWN);
        return;
      }
      int index = names.findField(name);
      if (index < 0) {
        json.writeNull();
      } else {
        writeValue(json, value, type.fields().get(index).type());
      }
    });
    json.writeEndObject();
  }
}

package io.crossdock.frontend.postgres;

import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.BooleanValue;
import io.crossdock.vector.ScalarValue.BytesValue;
import io.crossdock.vector.ScalarValue.DoubleValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import io.crossdock.vector.ScalarValue.ListValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Converts the parameter values of a Bind message from text or binary format. PostgreSQL does not
 * round a numeric parameter, so its literal has the precision and scale that the value needs.
 */
final class ParameterDecoder {
  /** Identifies the type {@code oid}, which is held as BIGINT but sent in 4 bytes. */
  static final int OID_TYPE_OID = 26;

  static final int OID_ARRAY_TYPE_OID = 1028;

  private static final int MAX_NUMERIC_TEXT_LENGTH = 400;

  private ParameterDecoder() {}

  static Literal decodeParameter(DataType type, byte[] bytes, boolean isBinary, ZoneId timeZone) {
    if (!isBinary) {
      return decodeText(type, decodeString(bytes), timeZone);
    }
    return decodeBinary(type, ByteBuffer.wrap(bytes));
  }

  static Literal decodeBinaryOidArray(byte[] bytes) {
    DataType type = DataType.ofArray(DataType.BIGINT);
    ByteBuffer input = ByteBuffer.wrap(bytes);
    return decodeWholeInput(
        type,
        input,
        () ->
            decodeBinaryArray(
                type, input, element -> decodeBinaryOid(readRemainingBytes(element))));
  }

  static Literal decodeBinaryOid(byte[] bytes) {
    if (bytes.length != Integer.BYTES) {
      throw new QueryException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "a binary parameter of type oid has %d bytes instead of 4".formatted(bytes.length));
    }
    return Literal.ofLong(DataType.BIGINT, Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt()));
  }

  private static String decodeString(byte[] bytes) {
    String text = Message.decodeText(bytes);
    if (text.indexOf('\0') >= 0) {
      throw new QueryException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding UTF8: 0x00");
    }
    return text;
  }

  private static Literal decodeText(DataType type, String text, ZoneId timeZone) {
    if (type.kind() == TypeKind.NUMERIC) {
      return createNumeric(parseNumber(text));
    }
    if (isNumericArray(type)) {
      ListValue elements =
          (ListValue) ValueText.parse(DataType.ofArray(DataType.TEXT), text, timeZone);
      return createArray(
          type,
          elements.values().stream()
              .map(element ->
                  element.isNull()
                      ? new Literal(DataType.UNKNOWN, element)
                      : createNumeric(parseNumber(element.toString())))
              .toList());
    }
    return new Literal(type, ValueText.parse(type, text, timeZone));
  }

  private static BigDecimal parseNumber(String text) {
    if (text.length() > MAX_NUMERIC_TEXT_LENGTH) {
      throw createPrecisionError();
    }
    try {
      return new BigDecimal(text.strip());
    } catch (NumberFormatException exception) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type numeric: \"" + text + "\"",
          exception);
    }
  }

  private static Literal createNumeric(BigDecimal number) {
    DataType type = createNumericType((long) number.precision() - number.scale(), number.scale());
    return new Literal(type, ScalarValue.ofNumeric(type, number));
  }

  private static DataType createNumericType(long integerDigitCount, int scale) {
    long precision = Math.max(0, integerDigitCount) + Math.max(0, scale);
    if (precision > DataType.MAX_PRECISION) {
      throw createPrecisionError();
    }
    return DataType.ofNumeric((int) Math.max(1, precision), Math.max(0, scale));
  }

  private static Literal decodeBinary(DataType type, ByteBuffer input) {
    return decodeWholeInput(
        type,
        input,
        () ->
            switch (type.kind()) {
              case NUMERIC -> createNumeric(BinaryNumeric.readNumber(input));
              case ARRAY ->
                  decodeBinaryArray(
                      type, input, element -> decodeBinary(type.getElementType(), element));
              default -> new Literal(type, readBinaryScalar(type, input));
            });
  }

  /** Returns the result of {@code decoder}, which must consume exactly {@code input}. */
  private static Literal decodeWholeInput(
      DataType type, ByteBuffer input, Supplier<Literal> decoder) {
    Literal parameter;
    try {
      parameter = decoder.get();
    } catch (BufferUnderflowException | IndexOutOfBoundsException exception) {
      throw createFormatError(type);
    }
    if (input.hasRemaining()) {
      throw createFormatError(type);
    }
    return parameter;
  }

  private static ScalarValue readBinaryScalar(DataType type, ByteBuffer input) {
    return switch (type.kind()) {
      case BOOLEAN -> new BooleanValue(input.get() != 0);
      case SMALLINT -> new LongValue(input.getShort());
      case INTEGER -> new LongValue(input.getInt());
      case BIGINT -> new LongValue(input.getLong());
      case REAL -> new DoubleValue(input.getFloat());
      case DOUBLE -> new DoubleValue(input.getDouble());
      case DATE ->
          new LongValue(
              Dates.checkDate(shiftEpoch(input.getInt(), PostgresEpoch.DAYS, Integer.MAX_VALUE)));
      case TIMESTAMP, TIMESTAMPTZ ->
          new LongValue(
              Dates.checkTimestamp(
                  shiftEpoch(input.getLong(), PostgresEpoch.MICROS, Long.MAX_VALUE)));
      case TIME -> {
        long micros = input.getLong();
        if (micros < 0 || micros > Intervals.MICROS_PER_DAY) {
          throw new QueryException(
              SqlState.DATETIME_FIELD_OVERFLOW, "time out of range: " + micros + " microseconds");
        }
        yield new LongValue(micros);
      }
      case UUID -> new Int128Value(input.getLong(), input.getLong());
      case INTERVAL -> {
        long micros = input.getLong();
        int days = input.getInt();
        yield new Int128Value(Intervals.packHigh(input.getInt(), days), micros);
      }
      case BYTEA -> new BytesValue(readRemainingBytes(input));
      case TEXT, JSON, JSONB -> {
        if (type.kind() == TypeKind.JSONB && input.get() != RowEncoder.JSONB_FORMAT_VERSION) {
          throw createFormatError(type);
        }
        yield ValueText.parse(type, decodeString(readRemainingBytes(input)), ZoneOffset.UTC);
      }
      default -> throw QueryException.createUnsupported("binary parameters of type " + type);
    };
  }

  /** PostgreSQL encodes infinity as the extreme values, which are out of range here. */
  private static long shiftEpoch(long value, long epochOffset, long maximum) {
    if (value > maximum - epochOffset || value < -maximum) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "a date or timestamp parameter is infinite or out of range");
    }
    return value + epochOffset;
  }

  private static Literal decodeBinaryArray(
      DataType type, ByteBuffer input, Function<ByteBuffer, Literal> elementDecoder) {
    int dimensionCount = input.getInt();
    input.getLong(); // The NULL flag and the element OID repeat what the values and the type say.
    if (dimensionCount == 0) {
      return createArray(type, List.of());
    }
    int length = input.getInt();
    if (dimensionCount != 1 || input.getInt() != 1) {
      throw QueryException.createUnsupported(
          "array parameters with several dimensions or a lower bound other than 1");
    }
    List<Literal> elements = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      int byteCount = input.getInt();
      if (byteCount == -1) {
        elements.add(new Literal(DataType.UNKNOWN, ScalarValue.ofNull()));
      } else {
        elements.add(elementDecoder.apply(input.slice(input.position(), byteCount)));
        input.position(input.position() + byteCount);
      }
    }
    return createArray(type, elements);
  }

  private static Literal createArray(DataType type, List<Literal> elements) {
    if (!isNumericArray(type)) {
      return new Literal(type, new ListValue(elements.stream().map(Literal::value).toList()));
    }
    boolean hasSeveralScales =
        elements.stream()
                .filter(element -> !element.value().isNull())
                .map(element -> element.type().scale())
                .distinct()
                .count()
            > 1;
    DataType elementType =
        hasSeveralScales
            ? DataType.NUMERIC
            : createNumericType(
                elements.stream()
                    .mapToInt(element -> element.type().precision() - element.type().scale())
                    .max()
                    .orElse(0),
                elements.stream().mapToInt(element -> element.type().scale()).max().orElse(0));
    List<ScalarValue> values =
        elements.stream()
            .map(element ->
                element.value().isNull()
                    ? element.value()
                    : ScalarValue.ofNumeric(
                        elementType, element.value().toBigDecimal(element.type())))
            .toList();
    return new Literal(DataType.ofArray(elementType), new ListValue(values));
  }

  private static boolean isNumericArray(DataType type) {
    return type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.NUMERIC;
  }

  private static byte[] readRemainingBytes(ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    return bytes;
  }

  private static QueryException createFormatError(DataType type) {
    return new QueryException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format in a parameter of type " + type);
  }

  private static QueryException createPrecisionError() {
    return new QueryException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a numeric parameter has more than 38 digits");
  }
}

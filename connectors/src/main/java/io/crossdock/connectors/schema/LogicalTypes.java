package io.crossdock.connectors.schema;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** The logical types of Avro, Kafka Connect and Debezium. */
final class LogicalTypes {
  /** Far more than a NUMERIC has. Formatting a number takes more than linear time. */
  private static final int MAX_DECIMAL_BYTES = 1024;

  private static final int MAX_DECIMAL_SCALE = 16_383;

  private LogicalTypes() {}

  /**
   * Returns the {@linkplain MessageJson message value} of {@code value}. Only a decimal uses {@code
   * scale}.
   */
  static @Nullable Object applyType(@Nullable String typeName, int scale, @Nullable Object value) {
    if (typeName == null) {
      return value;
    }
    return switch (value) {
      case Number count ->
          Objects.<Object>requireNonNullElse(
              TemporalValue.findValue(typeName, count.longValue()), count);
      case byte[] bytes
          when typeName.equals("decimal")
              || typeName.equals("org.apache.kafka.connect.data.Decimal") ->
          createDecimal(bytes, scale);
      case byte[] bytes when typeName.equals("uuid") && bytes.length == 2 * Long.BYTES ->
          new UUID(ByteBuffer.wrap(bytes).getLong(), ByteBuffer.wrap(bytes).getLong(Long.BYTES))
              .toString();
      case byte[] bytes when typeName.equals("big-decimal") -> readBigDecimal(bytes);
      case byte[] bytes when typeName.equals("duration") && bytes.length == 3 * Integer.BYTES ->
          formatDuration(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
      case Map<?, ?> fields
          when typeName.equals("io.debezium.data.VariableScaleDecimal")
              || typeName.equals("confluent.type.Decimal") ->
          fields.get("value") instanceof byte[] bytes
                  && fields.get("scale") instanceof Number ownScale
              ? createDecimal(bytes, ownScale.intValue())
              : fields;
      case String text when typeName.equals("io.debezium.data.Json") ->
          new MessageJson.JsonText(text);
      case null, default -> value;
    };
  }

  /** Avro's big-decimal contains the unscaled bytes and the scale, in Avro's encoding. */
  private static Object readBigDecimal(byte[] bytes) {
    BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
    try {
      byte[] unscaledBytes = new byte[Math.clamp(decoder.readLong(), 0, bytes.length)];
      decoder.readFixed(unscaledBytes);
      int scale = decoder.readInt();
      if (!decoder.isEnd()) {
        throw new IOException("bytes follow the scale");
      }
      return createDecimal(unscaledBytes, scale);
    } catch (IOException _) {
      return new MessageJson.UnreadableValue("a big-decimal is not an unscaled value and a scale");
    }
  }

  /** Avro's duration has unsigned months, days and milliseconds. */
  private static String formatDuration(ByteBuffer parts) {
    return "P%sM%sDT%sS"
        .formatted(
            Integer.toUnsignedString(parts.getInt()),
            Integer.toUnsignedString(parts.getInt()),
            BigDecimal.valueOf(Integer.toUnsignedLong(parts.getInt()), 3));
  }

  private static BigDecimal createDecimal(byte[] unscaledBytes, int scale) {
    if (unscaledBytes.length > MAX_DECIMAL_BYTES || Math.abs((long) scale) > MAX_DECIMAL_SCALE) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a decimal of %d bytes with scale %d is out of range"
              .formatted(unscaledBytes.length, scale));
    }
    return new BigDecimal(
        unscaledBytes.length == 0 ? BigInteger.ZERO : new BigInteger(unscaledBytes), scale);
  }
}

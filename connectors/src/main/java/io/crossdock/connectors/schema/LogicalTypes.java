package io.crossdock.connectors.schema;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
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

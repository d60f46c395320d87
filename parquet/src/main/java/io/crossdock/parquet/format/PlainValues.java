package io.crossdock.parquet.format;

import io.crossdock.vector.ScalarValue;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Type;

/** Encodes single values as statistics and Bloom filters store them. */
public final class PlainValues {
  private static final int INT128_BYTES = 16;

  private PlainValues() {}

  /** Encodes a value that is not NULL, for a column with the standard representation. */
  public static byte[] encodeValue(LeafColumn leaf, ScalarValue value) {
    return switch (value) {
      case ScalarValue.BooleanValue(boolean flag) -> new byte[] {(byte) (flag ? 1 : 0)};
      case ScalarValue.BytesValue(byte[] bytes) -> bytes;
      case ScalarValue.LongValue(long number) -> encodeInteger(leaf, number >> 63, number);
      case ScalarValue.Int128Value(long high, long low) -> encodeInteger(leaf, high, low);
      case ScalarValue.DoubleValue(double number) ->
          encodeInteger(
              leaf,
              0,
              leaf.storageType() == Type.FLOAT
                  ? Float.floatToRawIntBits((float) number)
                  : Double.doubleToRawLongBits(number));
      default ->
          throw new IllegalArgumentException("value %s has no plain encoding".formatted(value));
    };
  }

  private static byte[] encodeInteger(LeafColumn leaf, long high, long low) {
    return switch (leaf.storageType()) {
      case INT32, FLOAT ->
          ByteBuffer.allocate(Integer.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt((int) low)
              .array();
      case INT64, DOUBLE ->
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(low).array();
      default ->
          Arrays.copyOfRange(
              ByteBuffer.allocate(INT128_BYTES).putLong(high).putLong(low).array(),
              INT128_BYTES - leaf.typeLength(),
              INT128_BYTES);
    };
  }
}

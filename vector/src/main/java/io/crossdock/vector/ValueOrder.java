package io.crossdock.vector;

import io.crossdock.vector.text.JsonValue;
import io.crossdock.vector.text.Utf8;
import java.util.Arrays;
import java.util.UUID;

/**
 * The total order of each type, as in PostgreSQL: NULL is greatest, NaN equals NaN and exceeds
 * every number, and -0.0 equals 0.0.
 */
public final class ValueOrder {
  private ValueOrder() {}

  public static int compareDoubles(double left, double right) {
    // Adding 0.0 turns -0.0 into 0.0.
    return Double.compare(left + 0.0, right + 0.0);
  }

  /** Compares two's complement 128-bit integers. */
  public static int compareInt128(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return leftHigh != rightHigh
        ? Long.compare(leftHigh, rightHigh)
        : Long.compareUnsigned(leftLow, rightLow);
  }

  /** Compares two values of {@code type}. For planning, not for per-row use. */
  public static int compareValues(DataType type, ScalarValue left, ScalarValue right) {
    if (left instanceof ScalarValue.LongValue(long first)
        && right instanceof ScalarValue.LongValue(long second)) {
      return Long.compare(first, second);
    }
    FlatVector pair = FlatVector.create(type);
    left.appendTo(pair);
    right.appendTo(pair);
    return compareRows(pair, 0, pair, 1);
  }

  /** Compares one row of each of two vectors of the same type. */
  public static int compareRows(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    FlatVector first = left.getBase();
    FlatVector second = right.getBase();
    int i = left.getBaseIndex(leftRow);
    int j = right.getBaseIndex(rightRow);
    if (first.isNull(i) || second.isNull(j)) {
      return Boolean.compare(first.isNull(i), second.isNull(j));
    }
    return switch (first) {
      case LongVector longs -> Long.compare(longs.getLong(i), second.getLong(j));
      case IntVector ints -> Integer.compare(ints.getInt(i), second.getInt(j));
      case BytesVector bytes -> compareEncoded(bytes, i, (BytesVector) second, j);
      case DoubleVector doubles -> compareDoubles(doubles.getDouble(i), second.getDouble(j));
      case BooleanVector booleans -> Boolean.compare(booleans.getBoolean(i), second.getBoolean(j));
      case Int128Vector wide -> compareWide(wide, i, (Int128Vector) second, j);
      case ArrayVector arrays -> compareArrays(arrays, i, (ArrayVector) second, j);
      case RowVector rows -> compareFields(rows, i, (RowVector) second, j);
    };
  }

  /** Orders two equal values by their representation: -0.0 and 0.0, or 1 day and 24 hours. */
  public static int compareRepresentations(
      ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    FlatVector first = left.getBase();
    FlatVector second = right.getBase();
    int i = left.getBaseIndex(leftRow);
    int j = right.getBaseIndex(rightRow);
    if (first.isNull(i)) {
      return 0;
    }
    return switch (first) {
      case LongVector _, IntVector _, BooleanVector _ -> 0;
      case BytesVector bytes -> compareBytes(bytes, i, (BytesVector) second, j);
      case DoubleVector doubles -> Double.compare(doubles.getDouble(i), second.getDouble(j));
      case Int128Vector wide ->
          Long.compare(wide.getHighs()[i], ((Int128Vector) second).getHighs()[j]);
      case ArrayVector arrays -> {
        ArrayVector others = (ArrayVector) second;
        int order = 0;
        for (int k = 0; order == 0 && k < arrays.lengths[i]; k++) {
          order =
              compareRepresentations(
                  arrays.getElements(),
                  arrays.starts[i] + k,
                  others.getElements(),
                  others.starts[j] + k);
        }
        yield order;
      }
      case RowVector rows -> {
        int order = 0;
        for (int k = 0; order == 0 && k < rows.getFields().size(); k++) {
          order =
              compareRepresentations(
                  rows.getFields().get(k), i, ((RowVector) second).getFields().get(k), j);
        }
        yield order;
      }
    };
  }

  /** Compares two non-NULL rows by their unsigned bytes. */
  public static int compareBytes(BytesVector left, int i, BytesVector right, int j) {
    if (left.starts[i] <= left.getData().length - Long.BYTES
        && right.starts[j] <= right.getData().length - Long.BYTES) {
      // The first words decide most comparisons.
      long first = Utf8.readWord(left.getData(), left.starts[i]);
      long second = Utf8.readWord(right.getData(), right.starts[j]);
      if (Long.numberOfTrailingZeros(first ^ second) / Byte.SIZE
          >= Math.min(left.lengths[i], right.lengths[j])) {
        return left.lengths[i] - right.lengths[j];
      }
      if (first != second) {
        return Long.compareUnsigned(Long.reverseBytes(first), Long.reverseBytes(second));
      }
    }
    return Arrays.compareUnsigned(
        left.getData(),
        left.starts[i],
        left.starts[i] + left.lengths[i],
        right.getData(),
        right.starts[j],
        right.starts[j] + right.lengths[j]);
  }

  /**
   * Returns a word that orders two non-NULL rows unless their words are equal. Requires a type
   * without a byte order.
   */
  public static long computePrefix(BytesVector vector, int row) {
    if (vector.getType().isBpchar()) {
      return BpcharValues.computePrefix(vector, row);
    }
    return vector.getType().isJson()
        ? JsonOrder.computePrefix(JsonValue.readRow(vector, row))
        : computeDoublePrefix(Decimals.toDouble(vector, row));
  }

  /** Returns a word whose signed order is that of the first eight bytes of a non-NULL row. */
  public static long computeBytesPrefix(BytesVector vector, int row) {
    long word = 0;
    if (vector.lengths[row] >= Long.BYTES) {
      word = Utf8.readWord(vector.getData(), vector.starts[row]);
    } else {
      for (int i = 0; i < vector.lengths[row]; i++) {
        word |= (vector.getData()[vector.starts[row] + i] & 0xFFL) << (i * Byte.SIZE);
      }
    }
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }

  /** Returns a word whose signed order is that of {@code value}. */
  public static long computeDoublePrefix(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) >>> 1);
  }

  private static int compareEncoded(BytesVector left, int i, BytesVector right, int j) {
    if (left.getType().kind() == TypeKind.NUMERIC) {
      return ScaledDecimals.compareRows(left, i, right, j);
    } else if (left.getType().isBpchar()) {
      return BpcharValues.compareRows(left, i, right, j);
    }
    int byteOrder = compareBytes(left, i, right, j);
    return byteOrder != 0 && left.getType().isJson()
        ? JsonOrder.compareDocuments(JsonValue.readRow(left, i), JsonValue.readRow(right, j))
        : byteOrder;
  }

  private static int compareWide(Int128Vector left, int i, Int128Vector right, int j) {
    long leftHigh = left.getHighs()[i];
    long leftLow = left.getLows()[i];
    long rightHigh = right.getHighs()[j];
    long rightLow = right.getLows()[j];
    return switch (left.getType().kind()) {
      case INTERVAL -> Intervals.compare(leftHigh, leftLow, rightHigh, rightLow);
      case UUID ->
          compareInt128(leftHigh ^ Long.MIN_VALUE, leftLow, rightHigh ^ Long.MIN_VALUE, rightLow);
      default -> compareInt128(leftHigh, leftLow, rightHigh, rightLow);
    };
  }

  private static int compareArrays(ArrayVector left, int i, ArrayVector right, int j) {
    for (int k = 0; k < Math.min(left.lengths[i], right.lengths[j]); k++) {
      int order =
          compareRows(
              left.getElements(), left.starts[i] + k, right.getElements(), right.starts[j] + k);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.lengths[i], right.lengths[j]);
  }

  private static int compareFields(RowVector left, int i, RowVector right, int j) {
    for (int k = 0; k < left.getFields().size(); k++) {
      int order = compareRows(left.getFields().get(k), i, right.getFields().get(k), j);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** NaN equals NaN, and -0.0 equals 0.0. */
  public static boolean areDoublesEqual(double left, double right) {
    return left == right || (Double.isNaN(left) && Double.isNaN(right));
  }
}

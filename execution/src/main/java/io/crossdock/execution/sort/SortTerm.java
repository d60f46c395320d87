package io.crossdock.execution.sort;

import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.text.Utf8;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * One column of a row order, and its normalized key: a sequence of 64-bit words whose signed order
 * is the order of the values.
 *
 * @param isBitwise true to order by representation, which separates equal values that print
 *     differently: -0.0 and 0.0, or 1 day and 24 hours
 */
public record SortTerm(
    int columnIndex, boolean isAscending, boolean nullsFirst, boolean isBitwise) {
  private static final int BYTES_PER_WORD = 7;
  private static final int[] ALL_ROWS = IntStream.range(0, RowBatch.MAX_ROW_COUNT).toArray();

  int compareRows(ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      int order = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
      return nullsFirst ? -order : order;
    }
    if (isBitwise && left.getType().isNested()) {
      return ValueOrder.compareRepresentations(left, leftRow, right, rightRow);
    }
    if (isBitwise && left.getBase() instanceof BytesVector bytes) {
      return ValueOrder.compareBytes(
          bytes,
          left.getBaseIndex(leftRow),
          (BytesVector) right.getBase(),
          right.getBaseIndex(rightRow));
    }
    if (isBitwise || left instanceof IntVector || left instanceof LongVector) {
      FlatVector first = left.getBase();
      FlatVector second = right.getBase();
      return Long.compare(
          computeWord(first, left.getBaseIndex(leftRow), 0),
          computeWord(second, right.getBaseIndex(rightRow), 0));
    }
    int order = ValueOrder.compareRows(left, leftRow, right, rightRow);
    return isAscending ? order : -order;
  }

  /**
   * Returns a word that orders any two rows, NULL included, unless their words are equal. Stream
   * state is sorted by it, so it must never change.
   */
  public long computePrefix(ColumnVector vector, int row) {
    FlatVector base = vector.getBase();
    int index = vector.getBaseIndex(row);
    if (base.isNull(index)) {
      return nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return computeWord(base, index, 0);
  }

  /** Writes the result of {@link #computePrefix} for the first {@code count} rows. */
  public void computePrefixes(ColumnVector vector, int count, long[] output) {
    FlatVector base = vector.getBase();
    boolean[] nulls = base.getNulls();
    if (vector instanceof ConstantVector
        || count > ALL_ROWS.length
        || (nulls != null && hasOnlyPrefix(base))) {
      for (int row = 0; row < count; row++) {
        output[row] = computePrefix(vector, row);
      }
      return;
    }
    int[] rows = vector instanceof DictionaryVector dictionary ? dictionary.getIndexes() : ALL_ROWS;
    computeWords(base, rows, 0, count, 0, output, 0);
    long nullWord = nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int row = 0; nulls != null && row < count; row++) {
      output[row] ^= (output[row] ^ nullWord) & (nulls[rows[row]] ? -1 : 0);
    }
  }

  /** Returns the word at {@code level} of a non-NULL value. Nested values have no key. */
  long computeWord(FlatVector vector, int row, int level) {
    long word;
    if (vector instanceof LongVector longs) {
      word = longs.getValues()[row];
    } else if (vector instanceof IntVector ints) {
      word = ints.getValues()[row];
    } else if (vector instanceof BytesVector bytes) {
      word =
          hasOnlyPrefix(bytes)
              ? ValueOrder.computePrefix(bytes, row)
              : computeBytesWord(bytes, row, level);
    } else if (vector instanceof DoubleVector doubles) {
      word = computeDoubleWord(doubles.getValues()[row]);
    } else if (vector instanceof Int128Vector wide) {
      word = computeWideWord(wide, row, level);
    } else {
      word = vector instanceof BooleanVector && vector.getBoolean(row) ? 1 : 0;
    }
    return isAscending ? word : ~word;
  }

  /**
   * Writes the words at {@code level} of the non-NULL values at {@code rows[from]} to before {@code
   * rows[to]}, from {@code output[outputOffset]}.
   */
  void computeWords(
      FlatVector vector, int[] rows, int from, int to, int level, long[] output, int outputOffset) {
    long mask = isAscending ? 0 : -1;
    int shift = outputOffset - from;
    if (vector instanceof LongVector longs) {
      long[] values = longs.getValues();
      for (int i = from; i < to; i++) {
        output[i + shift] = values[rows[i]] ^ mask;
      }
    } else if (vector instanceof IntVector ints) {
      int[] values = ints.getValues();
      for (int i = from; i < to; i++) {
        output[i + shift] = values[rows[i]] ^ mask;
      }
    } else if (vector instanceof DoubleVector doubles) {
      double[] values = doubles.getValues();
      for (int i = from; i < to; i++) {
        output[i + shift] = computeDoubleWord(values[rows[i]]) ^ mask;
      }
    } else if (vector instanceof BytesVector bytes && !hasOnlyPrefix(bytes)) {
      for (int i = from; i < to; i++) {
        output[i + shift] = computeBytesWord(bytes, rows[i], level) ^ mask;
      }
    } else {
      for (int i = from; i < to; i++) {
        output[i + shift] = computeWord(vector, rows[i], level);
      }
    }
  }

  /** Returns true if no value of {@code vector} has more than one word. */
  public static boolean hasOneWord(FlatVector vector) {
    return !(vector instanceof BytesVector || vector instanceof Int128Vector);
  }

  /** Returns true if a value has one word, which unequal values can share. */
  boolean hasOnlyPrefix(FlatVector vector) {
    return vector instanceof BytesVector && !isBitwise && !vector.getType().hasByteOrder();
  }

  /** Returns true if the value has a word after {@code level}. */
  boolean hasNextWord(FlatVector vector, int row, int level) {
    if (vector instanceof BytesVector bytes) {
      return bytes.getLengths()[row] > (level + 1) * BYTES_PER_WORD;
    }
    return vector instanceof Int128Vector && !isBitwise && level < 2;
  }

  /** Negation makes the two zeros equal, and keeps the trailing zero bits that a sort can omit. */
  private long computeDoubleWord(double value) {
    long bits = Double.doubleToLongBits(value);
    long sign = bits >> 63;
    return (bits ^ (sign >>> 1)) - (isBitwise ? 0 : sign);
  }

  /** Seven bytes, then the remaining length, so that a prefix sorts before its extensions. */
  private static long computeBytesWord(BytesVector bytes, int row, int level) {
    byte[] data = bytes.getData();
    int start = bytes.getStarts()[row] + level * BYTES_PER_WORD;
    int remaining = Math.min(bytes.getLengths()[row] - level * BYTES_PER_WORD, BYTES_PER_WORD + 1);
    int byteCount = Math.min(remaining, BYTES_PER_WORD);
    long word = 0;
    if (start <= data.length - Long.BYTES) {
      word = Utf8.readWord(data, start) & ((1L << (byteCount * Byte.SIZE)) - 1);
    } else {
      for (int i = 0; i < byteCount; i++) {
        word |= (data[start + i] & 0xFFL) << (i * Byte.SIZE);
      }
    }
    return (Long.reverseBytes(word) | remaining) ^ Long.MIN_VALUE;
  }

  private long computeWideWord(Int128Vector wide, int row, int level) {
    long high = wide.getHighs()[row];
    long low = wide.getLows()[row];
    if (isBitwise) {
      return high;
    }
    return switch (wide.getType().kind()) {
      case INTERVAL ->
          level == 0 ? Intervals.getNormalizedDays(high, low) : Intervals.getNormalizedMicros(low);
      case UUID -> (level == 0 ? high : low) ^ Long.MIN_VALUE;
      // Most values fit 64 bits, so the first word is the value limited to that range.
      default ->
          switch (level) {
            case 0 ->
                Decimals.fitsLong(high, low) ? low : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
            case 1 -> high;
            default -> low ^ Long.MIN_VALUE;
          };
    };
  }
}

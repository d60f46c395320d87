package io.crossdock.connectors.bucket;

import com.google.common.math.LongMath;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.parquet.write.BitPacker;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.encoding.ColumnDecoder;
import io.crossdock.vector.encoding.ColumnEncoder;
import io.crossdock.vector.encoding.FixedLengthStrings;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Encodes the values of one column, a block at a time, in forms that decode at about a nanosecond
 * per value or less. A chunk is the ordinal of its {@link Encoding} and a body. Not thread-safe.
 */
final class ChunkEncoder {
  /** The formats of a body. Packed values are {@code bitWidth:byte} and the bits. */
  enum Encoding {
    /** The output of a {@link ColumnEncoder}. */
    EXCHANGE,
    /** {@code divisor:long}, and the packed quotients of the differences from the minimum. */
    PACKED,
    /**
     * {@code gapCount:int}, that many of {@code row:int difference:long}, and the packed
     * differences from the previous value, with 0 for those rows.
     */
    ASCENDING,
    /** {@code length:int}, and {@link FixedLengthStrings}. */
    FIXED_LENGTH
  }

  /** The bounds of integers without NULLs. For other values, {@code min} is above {@code max}. */
  record Bounds(long min, long max) {}

  private static final int GAP_BITS = Integer.SIZE + Long.SIZE;
  private static final int MAX_DIFFERENCE_BIT_WIDTH = 16;
  private static final int DIVISOR_SAMPLE_COUNT = 24;

  private static final int MAX_FIXED_LENGTH = 64;

  private final ColumnEncoder exchangeEncoder;
  private final long[] words = new long[RowBatch.MAX_ROW_COUNT];
  private final long[] differences = new long[RowBatch.MAX_ROW_COUNT];
  private final ByteSink strings = new ByteSink();

  ChunkEncoder(DataType type) {
    exchangeEncoder = new ColumnEncoder(type);
  }

  /** Appends all rows of {@code values} to {@code sink}. */
  Bounds encodeChunk(FlatVector values, ByteSink sink) {
    int count = values.getSize();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    boolean hasNulls = values.mayHaveNulls() && IntStream.range(0, count).anyMatch(values::isNull);
    if (!hasNulls && (values instanceof IntVector || values instanceof LongVector)) {
      long[] integers = values instanceof LongVector longs ? longs.getValues() : words;
      if (values instanceof IntVector ints) {
        IntegerColumns.widenValues(ints.getValues(), count, words);
      }
      for (int i = 0; i < count; i++) {
        min = Math.min(min, integers[i]);
        max = Math.max(max, integers[i]);
      }
      int bitWidth = BitPacker.getBitWidth(max - min);
      if (integers[0] != min
          || integers[count - 1] != max
          || !tryEncodeAscending(integers, count, bitWidth, sink)) {
        encodePacked(integers, count, min, max - min, sink);
      }
    } else if (hasNulls
        || !(values instanceof BytesVector bytes && tryEncodeFixedLength(bytes, sink))) {
      sink.write(Encoding.EXCHANGE.ordinal());
      exchangeEncoder.encodeRange(values, 0, count, sink);
    }
    return new Bounds(min, max);
  }

  /** The divisor removes the unused precision of times and amounts. */
  private void encodePacked(long[] values, int count, long min, long range, ByteSink sink) {
    long divisor = 0;
    for (int i = 0; i < DIVISOR_SAMPLE_COUNT && divisor != 1 && range > 0; i++) {
      divisor = LongMath.gcd(divisor, values[i * count / DIVISOR_SAMPLE_COUNT] - min);
    }
    if (divisor <= 1 || !tryDivide(values, count, min, divisor)) {
      divisor = 1;
      for (int i = 0; i < count; i++) {
        differences[i] = values[i] - min;
      }
    }
    sink.write(Encoding.PACKED.ordinal());
    sink.writeLong(divisor);
    packDifferences(count, BitPacker.getBitWidth(range / divisor), sink);
  }

  private boolean tryDivide(long[] values, int count, long min, long divisor) {
    // A multiple of an odd number is divided by multiplying it with the inverse modulo 2^64.
    int shift = Long.numberOfTrailingZeros(divisor);
    long oddFactor = divisor >>> shift;
    long inverse = oddFactor;
    while (inverse * oddFactor != 1) {
      inverse *= 2 - inverse * oddFactor;
    }
    long dividendBits = 0;
    long quotientBits = 0;
    for (int i = 0; i < count; i++) {
      long dividend = values[i] - min;
      long quotient = (dividend >>> shift) * inverse;
      differences[i] = quotient;
      dividendBits |= dividend;
      quotientBits |= quotient;
    }
    // The product of any other result and the factor overflows.
    return Long.numberOfTrailingZeros(dividendBits) >= shift
        && Math.unsignedMultiplyHigh(quotientBits, oddFactor) == 0;
  }

  /** Suits sorted keys, which skip the pages of other partitions. */
  private boolean tryEncodeAscending(long[] values, int count, int packedBitWidth, ByteSink sink) {
    if (packedBitWidth <= 2) {
      return false;
    }
    int[] countsByBitWidth = new int[Long.SIZE + 1];
    differences[0] = 0;
    for (int i = 1; i < count; i++) {
      differences[i] = values[i] - values[i - 1];
      countsByBitWidth[BitPacker.getBitWidth(differences[i])]++;
    }
    int bitWidth = -1;
    int bitCount = (packedBitWidth - 2) * count;
    for (int width = 0, gapCount = count - 1; width <= MAX_DIFFERENCE_BIT_WIDTH; width++) {
      gapCount -= countsByBitWidth[width];
      if (width * count + gapCount * GAP_BITS < bitCount) {
        bitCount = width * count + gapCount * GAP_BITS;
        bitWidth = width;
      }
    }
    if (bitWidth < 0) {
      return false;
    }
    sink.write(Encoding.ASCENDING.ordinal());
    sink.writeInt((bitCount - bitWidth * count) / GAP_BITS);
    for (int i = 1; i < count; i++) {
      if (differences[i] >>> bitWidth != 0) {
        sink.writeInt(i);
        sink.writeLong(differences[i]);
        differences[i] = 0;
      }
    }
    packDifferences(count, bitWidth, sink);
    return true;
  }

  private void packDifferences(int count, int bitWidth, ByteSink sink) {
    int paddedCount = Math.ceilDiv(count, Byte.SIZE) * Byte.SIZE;
    Arrays.fill(differences, count, paddedCount, 0);
    sink.write(bitWidth);
    BitPacker.packLongs(differences, 0, paddedCount, bitWidth, sink);
  }

  private boolean tryEncodeFixedLength(BytesVector values, ByteSink sink) {
    int count = values.getSize();
    int[] lengths = values.getLengths();
    int length = lengths[0];
    if (length == 0
        || length > MAX_FIXED_LENGTH
        || !Arrays.equals(lengths, 0, count - 1, lengths, 1, count)) {
      return false;
    }
    // Few distinct values stay a dictionary, on which operators are faster.
    strings.clear();
    exchangeEncoder.encodeRange(values, 0, count, strings);
    if (ColumnDecoder.isDictionary(strings.getBytes(), 0)) {
      return false;
    }
    sink.write(Encoding.FIXED_LENGTH.ordinal());
    sink.writeInt(length);
    FixedLengthStrings.compressStrings(
        strings.getBytes(), strings.getSize() - length * count, length, count, words, sink);
    return true;
  }
}

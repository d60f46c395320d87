package io.crossdock.parquet.write;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.XxHash64;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.DoubleValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.encoding.ByteSink;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Encodes 32-bit and 64-bit numbers, all buffered as longs. Integers are delta-encoded, which needs
 * no general-purpose codec, unless a dictionary is clearly smaller. Short runs of many different
 * values are left to the codec.
 */
final class NumberEncoder implements ValueEncoder {
  private static final int MAX_FIRST_PAGE_DICTIONARY_SIZE = 1024;
  private static final int MAX_DICTIONARY_SIZE = 8192;

  /** Deltas decode faster than indexes, so a dictionary must reduce narrow ones to this share. */
  private static final double MAX_NARROW_DICTIONARY_RATIO = 0.8;

  /** Deltas that keep more than this share of the bits are not worth their decoding. */
  private static final double MAX_DELTA_RATIO = 0.97;

  /** Beyond this width of the deltas, any small dictionary is used. */
  private static final int COMPACT_BITS_PER_VALUE = 13;

  /** In a narrower range, a row group holds most values anyway. */
  private static final long MIN_BLOOM_RANGE = 1 << 20;

  /**
   * Deltas cannot exploit runs of these mean lengths, and the dictionary encoding only longer ones.
   */
  private static final int MIN_SHORT_RUN_LENGTH = 3;

  private static final int MAX_SHORT_RUN_LENGTH = 64;

  private final LeafColumn leaf;
  private final PageBuffers buffers;
  private final ValueSketches sketches;
  private final boolean isCompressed;
  private final boolean is32Bits;
  private final boolean isFloatingPoint;
  private final LongDictionary dictionary = new LongDictionary();
  private long[] pending = new long[0];
  private int pendingCount;
  private boolean isFirstPage = true;
  private boolean usesDictionary;
  private boolean isPlain;
  private boolean hasRuns;

  NumberEncoder(
      LeafColumn leaf, PageBuffers buffers, ValueSketches sketches, boolean isCompressed) {
    this.isCompressed = isCompressed;
    this.leaf = leaf;
    this.buffers = buffers;
    this.sketches = sketches;
    this.is32Bits = leaf.storageType() == Type.INT32 || leaf.storageType() == Type.FLOAT;
    this.isFloatingPoint = leaf.type().isFloatingPoint();
  }

  @Override
  public void appendValues(
      FlatVector values, int @Nullable [] rows, int offset, int count, boolean isDictionary) {
    if (pending.length < pendingCount + count) {
      pending = Arrays.copyOf(pending, Math.max(pendingCount + count, 2 * pending.length));
    }
    switch (values) {
      case LongVector longs ->
          copyLongs(longs.getValues(), rows, offset, count, pending, pendingCount);
      case IntVector ints -> copyInts(ints.getValues(), rows, offset, count, pending, pendingCount);
      default -> {
        double[] input = ((DoubleVector) values).getValues();
        for (int i = 0; i < count; i++) {
          double value = input[rows == null ? offset + i : rows[offset + i]];
          pending[pendingCount + i] =
              is32Bits ? Float.floatToRawIntBits((float) value) : Double.doubleToRawLongBits(value);
        }
      }
    }
    pendingCount += count;
  }

  private static void copyLongs(
      long[] input, int @Nullable [] rows, int offset, int count, long[] output, int outputOffset) {
    if (rows == null) {
      System.arraycopy(input, offset, output, outputOffset, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      output[outputOffset + i] = input[rows[offset + i]];
    }
  }

  private static void copyInts(
      int[] input, int @Nullable [] rows, int offset, int count, long[] output, int outputOffset) {
    if (rows == null) {
      for (int i = 0; i < count; i++) {
        output[outputOffset + i] = input[offset + i];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      output[outputOffset + i] = input[rows[offset + i]];
    }
  }

  @Override
  public EncodedValues encodePage(ByteSink sink) {
    int count = pendingCount;
    pendingCount = 0;
    if (count == 0) {
      return new EncodedValues(Encoding.PLAIN, ScalarValue.ofNull(), ScalarValue.ofNull(), 0);
    }
    Encoding encoding = encodeValues(count, sink);
    EncodedValues result =
        isFloatingPoint ? summarizeDoubles(encoding, count) : summarizeIntegers(encoding, count);
    if (!usesDictionary) {
      addHashes(pending, removeRepeats(count, result));
    }
    isFirstPage = false;
    return result;
  }

  private Encoding encodeValues(int count, ByteSink sink) {
    if (isFirstPage) {
      return encodeFirstPage(count, sink);
    }
    return usesDictionary && tryEncodeIndexes(count, MAX_DICTIONARY_SIZE, sink.getSize(), sink)
        ? Encoding.RLE_DICTIONARY
        : encodeWithoutDictionary(count, sink);
  }

  /** Chooses the encoding of the chunk. */
  private Encoding encodeFirstPage(int count, ByteSink sink) {
    int start = sink.getSize();
    isPlain = isFloatingPoint;
    hasRuns = hasShortRuns(count);
    Encoding encoding = encodeWithoutDictionary(count, sink);
    double bitsPerValue = (sink.getSize() - start) * (double) Byte.SIZE / count;
    boolean leavesRunsToCodec = !isPlain && isCompressed && bitsPerValue > Byte.SIZE && hasRuns;
    int sizeLimit =
        bitsPerValue > COMPACT_BITS_PER_VALUE
            ? MAX_FIRST_PAGE_DICTIONARY_SIZE
            : 1 << (int) (bitsPerValue * MAX_NARROW_DICTIONARY_RATIO);
    if (!leavesRunsToCodec
        && sizeLimit > 1
        && tryEncodeIndexes(count, Math.min(sizeLimit, count / 4), start, sink)) {
      return Encoding.RLE_DICTIONARY;
    }
    dictionary.clear();
    if (leavesRunsToCodec
        || (!isPlain && bitsPerValue > MAX_DELTA_RATIO * (is32Bits ? Integer.SIZE : Long.SIZE))) {
      isPlain = true;
      sink.setSize(start);
      return encodeWithoutDictionary(count, sink);
    }
    return encoding;
  }

  /**
   * Replaces the bytes from {@code start}, unless the dictionary would exceed {@code sizeLimit}.
   */
  private boolean tryEncodeIndexes(int count, int sizeLimit, int start, ByteSink sink) {
    int[] indexes = buffers.getInts(count);
    usesDictionary = dictionary.tryAddValues(pending, count, indexes, sizeLimit);
    if (usesDictionary) {
      sink.setSize(start);
      buffers.writeIndexes(indexes, count, dictionary.getSize(), sink);
    }
    return usesDictionary;
  }

  private boolean hasShortRuns(int count) {
    int runCount = 1;
    for (int i = 1; i < count; i++) {
      runCount += pending[i] != pending[i - 1] ? 1 : 0;
    }
    return count >= runCount * MIN_SHORT_RUN_LENGTH && count <= runCount * MAX_SHORT_RUN_LENGTH;
  }

  private Encoding encodeWithoutDictionary(int count, ByteSink sink) {
    if (isPlain) {
      writePlainValues(pending, count, sink);
    } else {
      buffers.deltaEncoder.encodeValues(pending, count, is32Bits, sink);
    }
    return isPlain ? Encoding.PLAIN : Encoding.DELTA_BINARY_PACKED;
  }

  private void writePlainValues(long[] values, int count, ByteSink sink) {
    int byteCount = count * (is32Bits ? Integer.BYTES : Long.BYTES);
    int start = sink.allocate(byteCount);
    ByteBuffer output =
        ByteBuffer.wrap(sink.getBytes(), start, byteCount).order(ByteOrder.LITTLE_ENDIAN);
    if (is32Bits) {
      int[] narrowValues = buffers.getInts(count);
      for (int i = 0; i < count; i++) {
        narrowValues[i] = (int) values[i];
      }
      output.asIntBuffer().put(narrowValues, 0, count);
    } else {
      output.asLongBuffer().put(values, 0, count);
    }
  }

  private EncodedValues summarizeIntegers(Encoding encoding, int count) {
    long[] values = pending;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    // A page that starts at its minimum and ends at its maximum is sorted, and its bounds suffice.
    boolean isSorted = values[0] == min && values[count - 1] == max;
    if (isFirstPage
        && !usesDictionary
        && leaf.type().isInteger()
        && !isSorted
        && Long.compareUnsigned(max - min, MIN_BLOOM_RANGE) >= 0) {
      sketches.requestBloomFilter(count);
    }
    return new EncodedValues(encoding, new LongValue(min), new LongValue(max), 0);
  }

  private EncodedValues summarizeDoubles(Encoding encoding, int count) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    int nanCount = 0;
    for (int i = 0; i < count; i++) {
      double value =
          is32Bits ? Float.intBitsToFloat((int) pending[i]) : Double.longBitsToDouble(pending[i]);
      min = value < min ? value : min;
      max = value > max ? value : max;
      nanCount += Double.isNaN(value) ? 1 : 0;
    }
    if (nanCount == count) {
      return new EncodedValues(encoding, ScalarValue.ofNull(), ScalarValue.ofNull(), nanCount);
    }
    // The format requires -0.0 for a minimum of zero, and +0.0 for a maximum.
    return new EncodedValues(
        encoding, new DoubleValue(min == 0 ? -0.0 : min), new DoubleValue(max + 0.0), nanCount);
  }

  /**
   * Removes those repeated pending values that cost less to find than to hash, and returns the new
   * count. The sketches depend only on the set of values.
   */
  private int removeRepeats(int count, EncodedValues page) {
    long[] values = pending;
    int keptCount = 0;
    if (page.min() instanceof LongValue(long min)
        && page.max() instanceof LongValue(long max)
        && Long.compareUnsigned(max - min, count / 2) < 0) {
      int rangeSize = (int) (max - min) + 1;
      int[] isPresent = buffers.getInts(rangeSize);
      Arrays.fill(isPresent, 0, rangeSize, 0);
      for (int i = 0; i < count; i++) {
        isPresent[(int) (values[i] - min)] = 1;
      }
      for (int offset = 0; offset < rangeSize; offset++) {
        values[keptCount] = min + offset;
        keptCount += isPresent[offset];
      }
      return keptCount;
    }
    if (!hasRuns) {
      return count;
    }
    long previous = ~values[0];
    for (int i = 0; i < count; i++) {
      long difference = values[i] ^ previous;
      previous = values[i];
      values[keptCount] = previous;
      keptCount += (int) ((difference | -difference) >>> 63);
    }
    return keptCount;
  }

  private void addHashes(long[] values, int count) {
    long[] hashes = buffers.getLongs(count);
    XxHash64.hashNumbers(values, count, is32Bits, hashes);
    sketches.addHashes(hashes, count);
  }

  @Override
  public int finishChunk(ByteSink sink) {
    int size = dictionary.getSize();
    writePlainValues(dictionary.getValues(), size, sink);
    addHashes(dictionary.getValues(), size);
    dictionary.clear();
    usesDictionary = false;
    isFirstPage = true;
    return size;
  }

  @Override
  public long getBufferedBytes() {
    return (long) pendingCount * Long.BYTES;
  }

  @Override
  public long getRetainedBytes() {
    return (long) pending.length * Long.BYTES + dictionary.getRetainedBytes();
  }
}

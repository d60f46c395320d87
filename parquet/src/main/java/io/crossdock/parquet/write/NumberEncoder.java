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

  /** Deltas of up to this width are kept without trying a dictionary. */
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
      addHashes(pending, count);
    }
    isFirstPage = false;
    return result;
  }

  private Encoding encodeValues(int count, ByteSink sink) {
    int start = sink.getSize();
    if (isFirstPage) {
      isPlain = isFloatingPoint;
    }
    if (!usesDictionary) {
      Encoding encoding = encodeWithoutDictionary(count, sink);
      double bitsPerValue = (sink.getSize() - start) * (double) Byte.SIZE / count;
      if (isFirstPage
          && !isPlain
          && isCompressed
          && bitsPerValue > Byte.SIZE
          && hasShortRuns(count)) {
        isPlain = true;
        sink.setSize(start);
        return encodeWithoutDictionary(count, sink);
      }
      if (!isFirstPage || bitsPerValue <= COMPACT_BITS_PER_VALUE) {
        return encoding;
      }
    }
    int[] indexes = buffers.getInts(count);
    int sizeLimit =
        isFirstPage ? Math.min(MAX_FIRST_PAGE_DICTIONARY_SIZE, count / 4) : MAX_DICTIONARY_SIZE;
    usesDictionary = dictionary.tryAddValues(pending, count, indexes, sizeLimit);
    if (usesDictionary) {
      sink.setSize(start);
      buffers.writeIndexes(indexes, count, dictionary.getSize(), sink);
      return Encoding.RLE_DICTIONARY;
    }
    if (isFirstPage) {
      dictionary.clear();
      return getDirectEncoding();
    }
    return encodeWithoutDictionary(count, sink);
  }

  private boolean hasShortRuns(int count) {
    int runCount = 1;
    for (int i = 1; i < count; i++) {
      runCount += pending[i] != pending[i - 1] ? 1 : 0;
    }
    return count >= runCount * MIN_SHORT_RUN_LENGTH && count <= runCount * MAX_SHORT_RUN_LENGTH;
  }

  private Encoding getDirectEncoding() {
    return isPlain ? Encoding.PLAIN : Encoding.DELTA_BINARY_PACKED;
  }

  private Encoding encodeWithoutDictionary(int count, ByteSink sink) {
    if (isPlain) {
      writePlainValues(pending, count, sink);
    } else {
      buffers.deltaEncoder.encodeValues(pending, count, is32Bits, sink);
    }
    return getDirectEncoding();
  }

  private void writePlainValues(long[] values, int count, ByteSink sink) {
    for (int i = 0; i < count; i++) {
      if (is32Bits) {
        sink.writeInt((int) values[i]);
      } else {
        sink.writeLong(values[i]);
      }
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

  private void addHashes(long[] values, int count) {
    long[] hashes = buffers.getLongs(count);
    if (is32Bits) {
      for (int i = 0; i < count; i++) {
        hashes[i] = XxHash64.hashInt((int) values[i]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        hashes[i] = XxHash64.hashLong(values[i]);
      }
    }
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

package io.crossdock.vector;

import io.crossdock.vector.memory.HeapGuard;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** TEXT, JSON and BYTEA values, as ranges of one byte array that the vector owns or borrows. */
public final class BytesVector extends VariableWidthVector {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT_VALUE_BYTES = 32;

  private static final int MAX_CACHED_BYTES = 32 << 10;

  private byte[] ownedData = new byte[0];
  private byte[] data = ownedData;
  private int dataSize;

  /** Keeps the compiler from removing loads whose purpose is to fill the CPU cache. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  public BytesVector(DataType type) {
    super(type, PhysicalType.BYTES);
  }

  /** Returns the buffer, which is replaced when it grows. */
  public byte[] getData() {
    return data;
  }

  /** Returns the number of bytes that were allocated in the owned buffer. */
  public int getDataSize() {
    return dataSize;
  }

  /** Makes the ranges refer to {@code sharedData}, without a copy, until the next reset. */
  public void borrowData(byte[] sharedData) {
    data = sharedData;
  }

  /** Like {@link #selectRows} for {@code count} consecutive rows. */
  public BytesVector borrowRange(BytesVector source, int offset, int count) {
    reset(count);
    borrowData(source.data);
    System.arraycopy(source.starts, offset, starts, 0, count);
    System.arraycopy(source.lengths, offset, lengths, 0, count);
    boolean[] nulls = source.getNulls();
    if (nulls != null) {
      System.arraycopy(nulls, offset, getMutableNulls(), 0, count);
    }
    return this;
  }

  /**
   * Reserves {@code byteCount} bytes of the owned buffer and returns their offset in {@link
   * #getData()}.
   */
  public int allocateData(long byteCount) {
    if (data != ownedData) {
      throw new IllegalStateException("cannot write to a vector that borrows its data");
    }
    // The padding lets a short value be copied with four 8-byte stores.
    long required = dataSize + byteCount + SHORT_VALUE_BYTES;
    if (required > data.length) {
      growData(getGrownCapacity(data.length, required));
    }
    int start = dataSize;
    dataSize += (int) byteCount;
    return start;
  }

  /** Makes room for {@code byteCount} bytes in all, in a vector that does not borrow its data. */
  public void ensureDataCapacity(int byteCount) {
    if (byteCount > data.length) {
      growData(byteCount);
    }
  }

  private void growData(int capacity) {
    HeapGuard.checkGrowth(data.length, capacity);
    ownedData = Arrays.copyOf(data, capacity);
    data = ownedData;
  }

  /** Returns the last {@code byteCount} allocated bytes, which no row uses, to the buffer. */
  public void releaseData(int byteCount) {
    dataSize -= byteCount;
  }

  /** Sets an existing row to a copy of the bytes. */
  public void setBytes(int row, byte[] source, int offset, int length) {
    int start = allocateData(length);
    System.arraycopy(source, offset, data, start, length);
    starts[row] = start;
    lengths[row] = length;
  }

  public void appendBytes(byte[] source, int offset, int length) {
    setBytes(addRow(), source, offset, length);
  }

  public void appendBytes(byte[] value) {
    appendBytes(value, 0, value.length);
  }

  public void appendString(String value) {
    appendBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns a copy of the value. */
  public byte[] getBytes(int row) {
    HeapGuard.checkAllocation(lengths[row]);
    return Arrays.copyOfRange(data, starts[row], starts[row] + lengths[row]);
  }

  @Override
  public String getString(int row) {
    // Decoding to UTF-16 takes two bytes for each byte of UTF-8.
    HeapGuard.checkAllocation(2L * lengths[row]);
    return new String(data, starts[row], lengths[row], StandardCharsets.UTF_8);
  }

  /** Returns 0 exactly if two rows that are not NULL have equal bytes. */
  public long computeDifference(int row, BytesVector other, int otherRow) {
    int length = lengths[row];
    return length != other.lengths[otherRow]
        ? 1
        : compareRanges(data, starts[row], other.data, other.starts[otherRow], length);
  }

  /** Returns 0 if the ranges are equal. */
  private static long compareRanges(
      byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    if (length < Long.BYTES) {
      // The word of a short string is the string itself.
      return VectorHasher.computeBytesWord(left, leftStart, length)
          ^ VectorHasher.computeBytesWord(right, rightStart, length);
    }
    // The last four words overlap, so that the lengths from 8 to 32 take the same branches.
    int last = length - Long.BYTES;
    int span = Math.min(last, 3 * Long.BYTES);
    int step = (span + 1) / 3;
    long difference =
        compareWords(left, leftStart, right, rightStart, last)
            | compareWords(left, leftStart, right, rightStart, last - step)
            | compareWords(left, leftStart, right, rightStart, last - span + step)
            | compareWords(left, leftStart, right, rightStart, last - span);
    int prefixLength = last - span;
    return prefixLength == 0
        ? difference
        : difference
            | (Arrays.mismatch(
                    left,
                    leftStart,
                    leftStart + prefixLength,
                    right,
                    rightStart,
                    rightStart + prefixLength)
                + 1);
  }

  private static long compareWords(
      byte[] left, int leftStart, byte[] right, int rightStart, int offset) {
    return (long) LONGS.get(left, leftStart + offset)
        ^ (long) LONGS.get(right, rightStart + offset);
  }

  @Override
  void borrowBuffer(VariableWidthVector source) {
    borrowData(((BytesVector) source).data);
  }

  @Override
  long getMaxRowBytesFrom(int firstRow) {
    // The union of the bits is below twice the maximum, and the loop is vectorized.
    int[] values = lengths;
    int bits = 0;
    for (int row = firstRow; row < size; row++) {
      bits |= values[row];
    }
    return (long) fixedRowBytes + bits;
  }

  @Override
  long getRangeBytes(int offset, int count) {
    return super.getRangeBytes(offset, count) + sumLengths(offset, count);
  }

  private long sumLengths(int offset, int count) {
    long byteCount = 0;
    for (int i = 0; i < count; i++) {
      byteCount += lengths[offset + i];
    }
    return byteCount;
  }

  @Override
  void resetValues() {
    data = ownedData;
    dataSize = 0;
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    BytesVector input = (BytesVector) source;
    long byteCount = input.sumLengths(offset, count);
    int position = allocateData(byteCount);
    System.arraycopy(input.lengths, offset, lengths, targetRow, count);
    if (count > 1 && input.isContiguous(offset, count)) {
      int shift = position - input.starts[offset];
      System.arraycopy(input.data, input.starts[offset], data, position, (int) byteCount);
      for (int i = 0; i < count; i++) {
        starts[targetRow + i] = input.starts[offset + i] + shift;
      }
      return;
    }
    System.arraycopy(input.starts, offset, starts, targetRow, count);
    copyData(input.data, targetRow, count, position);
  }

  /** Returns true if each value of a range starts where the previous one ends. */
  private boolean isContiguous(int offset, int count) {
    int gapBits = 0;
    for (int row = offset; row < offset + count - 1; row++) {
      gapBits |= starts[row + 1] - starts[row] - lengths[row];
    }
    return gapBits == 0;
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    BytesVector input = (BytesVector) source;
    // Short loops overlap their cache misses, and leave only sequential reads to the copy.
    gatherInts(input.starts, rows, offset, count, starts, targetRow);
    gatherInts(input.lengths, rows, offset, count, lengths, targetRow);
    prefetchData(input.data, targetRow, count);
    int position = allocateData(sumLengths(targetRow, count));
    copyData(input.data, targetRow, count, position);
  }

  private static void gatherInts(
      int[] input, int[] rows, int offset, int count, int[] output, int outputOffset) {
    for (int i = 0; i < count; i++) {
      output[outputOffset + i] = input[rows[offset + i]];
    }
  }

  private void prefetchData(byte[] source, int firstRow, int count) {
    if (source.length <= MAX_CACHED_BYTES) {
      return;
    }
    int[] sourceStarts = starts;
    int bits = 0;
    for (int row = firstRow; row < firstRow + count; row++) {
      bits += source[Math.min(sourceStarts[row], source.length - 1)];
    }
    if (bits == Integer.MIN_VALUE) {
      prefetchSink = bits;
    }
  }

  /**
   * Copies rows whose ranges refer to {@code source} to the end of the data, at {@code position}.
   */
  private void copyData(byte[] source, int firstRow, int count, int position) {
    byte[] output = data;
    int[] rowStarts = starts;
    int[] rowLengths = lengths;
    for (int row = firstRow; row < firstRow + count; row++) {
      int start = rowStarts[row];
      int length = rowLengths[row];
      if (length <= SHORT_VALUE_BYTES && start <= source.length - SHORT_VALUE_BYTES) {
        LONGS.set(output, position, (long) LONGS.get(source, start));
        LONGS.set(output, position + Long.BYTES, (long) LONGS.get(source, start + Long.BYTES));
        LONGS.set(
            output, position + 2 * Long.BYTES, (long) LONGS.get(source, start + 2 * Long.BYTES));
        LONGS.set(
            output, position + 3 * Long.BYTES, (long) LONGS.get(source, start + 3 * Long.BYTES));
      } else if (length > 0) {
        System.arraycopy(source, start, output, position, length);
      }
      rowStarts[row] = position;
      position += length;
    }
  }

  /**
   * Loads the values of {@code count} of {@code rows} into the CPU cache. Unlike a loop that copies
   * or compares them, this one is short enough to overlap its cache misses. Negative rows are
   * allowed.
   */
  public void prefetchValues(int[] rows, int offset, int count) {
    byte[] bytes = data;
    if (bytes.length <= MAX_CACHED_BYTES) {
      return;
    }
    int bits = 0;
    for (int i = 0; i < count; i++) {
      int row = Math.max(rows[offset + i], 0);
      bits += bytes[Math.min(starts[row], bytes.length - 1)] + lengths[row];
    }
    if (bits == Integer.MIN_VALUE) {
      prefetchSink = bits;
    }
  }

  @Override
  long getValueBytes() {
    return getRangeArrayBytes() + ownedData.length;
  }
}

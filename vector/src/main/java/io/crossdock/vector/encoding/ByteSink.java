package io.crossdock.vector.encoding;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable little-endian output buffer that keeps its array for reuse. */
public final class ByteSink extends OutputStream {
  static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * The bytes that follow the contents, so that whole words and vectors can be stored and loaded at
   * their end.
   */
  public static final int PADDING_BYTES = 64;

  private static final int MAX_BYTES = 1 << 29;

  private byte[] bytes = new byte[0];
  private int size;

  /** Returns the backing array, which is replaced when the sink grows. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  public byte[] toByteArray() {
    HeapGuard.checkAllocation(size);
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /** Sets the size, after the caller has written to the array that {@link #reserve} returned. */
  public void setSize(int newSize) {
    size = newSize;
  }

  /**
   * Returns the backing array, with room for {@code byteCount} more bytes. The size is unchanged.
   */
  public byte[] reserve(long byteCount) {
    long required = size + byteCount + PADDING_BYTES;
    if (required > bytes.length) {
      if (required > MAX_BYTES) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a block of %d bytes exceeds the limit of %d bytes".formatted(required, MAX_BYTES));
      }
      int capacity = (int) Math.min(MAX_BYTES, Math.max(required, 2L * bytes.length));
      HeapGuard.checkAllocation(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    return bytes;
  }

  /** Appends {@code byteCount} bytes of arbitrary value and returns their offset. */
  public int allocate(long byteCount) {
    reserve(byteCount);
    int offset = size;
    size += (int) byteCount;
    return offset;
  }

  @Override
  public void write(int value) {
    int offset = allocate(1);
    bytes[offset] = (byte) value;
  }

  public void writeInt(int value) {
    setInt(allocate(Integer.BYTES), value);
  }

  public void writeLong(long value) {
    int offset = allocate(Long.BYTES);
    LONGS.set(bytes, offset, value);
  }

  @Override
  public void write(byte[] source, int sourceOffset, int length) {
    int offset = allocate(length);
    System.arraycopy(source, sourceOffset, bytes, offset, length);
  }

  @Override
  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  /** Writes an unsigned LEB128 number. */
  public void writeVarint(long value) {
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      write((int) value | 0x80);
    }
    write((int) value);
  }

  /** Writes a signed number as the varint of its zigzag encoding. */
  public void writeZigzag(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  public void setInt(int offset, int value) {
    INTS.set(bytes, offset, value);
  }
}

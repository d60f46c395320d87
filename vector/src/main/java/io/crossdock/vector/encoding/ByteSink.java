package io.crossdock.vector.encoding;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable little-endian output buffer that keeps its array for reuse. */
public final class ByteSink {
  static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Lets a writer use whole 8-byte stores at the end of its range. */
  private static final int PADDING_BYTES = 16;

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
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /** Appends {@code byteCount} bytes of arbitrary value and returns their offset. */
  public int allocate(long byteCount) {
    long required = size + byteCount + PADDING_BYTES;
    if (required > bytes.length) {
      if (required > MAX_BYTES) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a block of %d bytes exceeds the limit of %d bytes".formatted(required, MAX_BYTES));
      }
      bytes =
          Arrays.copyOf(bytes, (int) Math.min(MAX_BYTES, Math.max(required, 2L * bytes.length)));
    }
    int offset = size;
    size += (int) byteCount;
    return offset;
  }

  public void writeByte(int value) {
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

  public void writeBytes(byte[] source, int sourceOffset, int length) {
    int offset = allocate(length);
    System.arraycopy(source, sourceOffset, bytes, offset, length);
  }

  public void setInt(int offset, int value) {
    INTS.set(bytes, offset, value);
  }
}

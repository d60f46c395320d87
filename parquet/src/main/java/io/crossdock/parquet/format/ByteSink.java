package io.crossdock.parquet.format;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.OutputStream;
import java.util.Arrays;

/** A growable byte buffer whose array encoders can write directly. Not thread-safe. */
public final class ByteSink extends OutputStream {
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  private byte[] bytes = new byte[0];
  private int size;

  /** Returns the backing array, which is replaced when it grows. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  public void setSize(int newSize) {
    size = newSize;
  }

  public void clear() {
    size = 0;
  }

  /** Returns the backing array, with room for {@code byteCount} more bytes and the padding. */
  public byte[] reserve(long byteCount) {
    long required = size + byteCount + LittleEndian.PADDING_BYTES;
    if (required > bytes.length) {
      if (required > MAX_CAPACITY) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a Parquet buffer of %d bytes exceeds the limit of %d"
                .formatted(required, MAX_CAPACITY));
      }
      bytes =
          Arrays.copyOf(bytes, (int) Math.min(MAX_CAPACITY, Math.max(required, 2L * bytes.length)));
    }
    return bytes;
  }

  @Override
  public void write(int value) {
    reserve(1)[size++] = (byte) value;
  }

  @Override
  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  public void writeInt(int value) {
    LittleEndian.setInt(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    LittleEndian.setLong(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Writes an unsigned LEB128 number. */
  public void writeVarint(long value) {
    byte[] output = reserve(10);
    while ((value & ~0x7FL) != 0) {
      output[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    output[size++] = (byte) value;
  }

  public void writeZigzag(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }
}

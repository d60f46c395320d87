package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.format.ParquetFormatException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A bounded cursor over an array that has {@link LittleEndian#PADDING_BYTES} after the range. */
final class ByteSource extends InputStream {
  final byte[] bytes;
  private final int end;
  private int position;

  ByteSource(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  int getPosition() {
    return position;
  }

  @Override
  public int available() {
    return end - position;
  }

  /** Advances by {@code length} bytes and returns the offset at which they start. */
  int takeBytes(long length) {
    if (length < 0 || length > end - position) {
      throw new ParquetFormatException(
          "a page needs %d bytes where %d remain".formatted(length, end - position));
    }
    int start = position;
    position += (int) length;
    return start;
  }

  ByteSource takeSource(int length) {
    return new ByteSource(bytes, takeBytes(length), length);
  }

  ByteBuffer takeBuffer(long length) {
    return ByteBuffer.wrap(bytes, takeBytes(length), (int) length).order(ByteOrder.LITTLE_ENDIAN);
  }

  int readUnsignedByte() {
    return bytes[takeBytes(1)] & 0xFF;
  }

  int readInt() {
    return LittleEndian.getInt(bytes, takeBytes(Integer.BYTES));
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int part = readUnsignedByte();
      value |= (long) (part & 0x7F) << shift;
      if (part < 0x80) {
        return value;
      }
    }
    throw new ParquetFormatException("a variable-length integer has more than 10 bytes");
  }

  long readZigzag() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  @Override
  public int read() {
    return position < end ? bytes[position++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] destination, int offset, int length) {
    if (position == end && length > 0) {
      return -1;
    }
    int count = Math.min(length, end - position);
    System.arraycopy(bytes, takeBytes(count), destination, offset, count);
    return count;
  }
}

package io.crossdock.vector.text;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable buffer of UTF-8 text. */
public final class TextBuffer {
  /** The size limit of one computed value. */
  public static final int MAX_VALUE_BYTES = 64 << 20;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] data = new byte[64];
  private int size;

  /** Fails with 54000 if a value of {@code byteCount} bytes exceeds the limit. */
  public static void checkValueSize(long byteCount) {
    if (byteCount > MAX_VALUE_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a value of %d bytes exceeds the limit of %d".formatted(byteCount, MAX_VALUE_BYTES));
    }
  }

  /** Returns the backing array, which is replaced when the buffer grows. */
  public byte[] getData() {
    return data;
  }

  public int getSize() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Appends an ASCII character or one byte of a UTF-8 sequence. */
  public TextBuffer appendByte(int value) {
    reserveBytes(1);
    data[size++] = (byte) value;
    return this;
  }

  public TextBuffer appendBytes(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, data, size, length);
    size += length;
    return this;
  }

  public TextBuffer appendString(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return appendBytes(bytes, 0, bytes.length);
  }

  public TextBuffer appendLong(long value) {
    return (value < 0 ? appendByte('-') : this).appendMagnitude(value, 1);
  }

  /** Appends the absolute value, padded with zeros to at least {@code minDigits} digits. */
  public TextBuffer appendMagnitude(long value, int minDigits) {
    // Every long has a negative counterpart, but not a positive one.
    long rest = value > 0 ? -value : value;
    int digitCount = Math.max(countDigits(rest), minDigits);
    if (digitCount <= Long.BYTES && data.length - size >= Long.BYTES) {
      WORDS.set(
          data, size, convertToDigits((int) -rest) >>> (Byte.SIZE * (Long.BYTES - digitCount)));
      size += digitCount;
      return this;
    }
    reserveBytes(digitCount);
    byte[] digits = data;
    int end = size + digitCount;
    for (; end - size >= 2; end -= 2) {
      long quotient = rest / 100;
      int pair = (int) (quotient * 100 - rest);
      digits[end - 1] = (byte) ('0' + pair % 10);
      digits[end - 2] = (byte) ('0' + pair / 10);
      rest = quotient;
    }
    if (end > size) {
      digits[size] = (byte) ('0' - rest);
    }
    size += digitCount;
    return this;
  }

  /** Appends {@code separator} and the two digits of {@code value}, which is from 0 to 99. */
  TextBuffer appendTwoDigits(char separator, int value) {
    reserveBytes(3);
    data[size] = (byte) separator;
    data[size + 1] = (byte) ('0' + value / 10);
    data[size + 2] = (byte) ('0' + value % 10);
    size += 3;
    return this;
  }

  /** Returns eight digits as a little-endian word. Each step halves the digits of all lanes. */
  private static long convertToDigits(int value) {
    long quads = (value / 10_000) | ((long) (value % 10_000) << 32);
    long hundreds = ((quads * 10_486) >>> 20) & 0x7F_0000_007FL;
    long pairs = hundreds | ((quads - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return (tens | ((pairs - 10 * tens) << 8)) + '0' * Utf8.LOW_BITS;
  }

  private static int countDigits(long nonPositive) {
    // 1233 / 4096 approximates log10(2), which gives the digit count or one less.
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(-nonPositive)) * 1233) >>> 12;
    return estimate <= DataType.MAX_LONG_PRECISION
            && nonPositive <= -Decimals.getPowerOfTen(estimate)
        ? estimate + 1
        : estimate;
  }

  @Override
  public String toString() {
    return new String(data, 0, size, StandardCharsets.UTF_8);
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > data.length - size) {
      growData(byteCount);
    }
  }

  private void growData(int byteCount) {
    checkValueSize((long) size + byteCount);
    int capacity = Math.max(size + byteCount, Math.min(MAX_VALUE_BYTES, data.length * 2));
    HeapGuard.checkAllocation(capacity);
    data = Arrays.copyOf(data, capacity);
  }
}

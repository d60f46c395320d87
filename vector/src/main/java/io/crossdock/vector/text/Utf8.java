package io.crossdock.vector.text;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on ranges of UTF-8 bytes. {@code end} is exclusive. */
public final class Utf8 {
  /** The high bit of each byte of a word. */
  public static final long HIGH_BITS = 0x8080808080808080L;

  /** The low bit of each byte of a word. */
  public static final long LOW_BITS = 0x0101010101010101L;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Utf8() {}

  /** Returns eight bytes as a little-endian word. */
  public static long readWord(byte[] data, int position) {
    return (long) WORDS.get(data, position);
  }

  public static void writeWord(byte[] data, int position, long word) {
    WORDS.set(data, position, word);
  }

  public static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }

  public static boolean isAscii(byte[] data, int start, int end) {
    long bits = 0;
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      bits |= readWord(data, position);
    }
    for (; position < end; position++) {
      bits |= data[position];
    }
    return (bits & HIGH_BITS) == 0;
  }

  public static int countCodePoints(byte[] data, int start, int end) {
    int count = end - start;
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      count -= Long.bitCount(markContinuations(readWord(data, position)));
    }
    if (position <= data.length - Long.BYTES) {
      long tailMask = (1L << (Byte.SIZE * (end - position))) - 1;
      return count - Long.bitCount(markContinuations(readWord(data, position)) & tailMask);
    }
    for (; position < end; position++) {
      count -= isContinuation(data[position]) ? 1 : 0;
    }
    return count;
  }

  /** Returns the high bit of each continuation byte of {@code word}. */
  private static long markContinuations(long word) {
    return word & ~(word << 1) & HIGH_BITS;
  }

  /** Returns the position after {@code count} code points, or {@code end} if there are fewer. */
  public static int skipCodePoints(byte[] data, int start, int end, long count) {
    if (count <= 0 || start >= end) {
      return start;
    }
    // The result is the position of the count-th first byte after start.
    long remaining = count;
    int position = start + 1;
    for (; position < end && position <= data.length - Long.BYTES; position += Long.BYTES) {
      long firstBytes = markContinuations(readWord(data, position)) ^ HIGH_BITS;
      if (Long.bitCount(firstBytes) >= remaining) {
        // Byte i of the product is 0x80 - remaining, plus the number of first bytes up to byte i.
        long reached = ((firstBytes >>> 7) + 0x80 - remaining) * LOW_BITS & HIGH_BITS;
        return Math.min(end, position + Long.numberOfTrailingZeros(reached) / Byte.SIZE);
      }
      remaining -= Long.bitCount(firstBytes);
    }
    while (position < end && (isContinuation(data[position]) || --remaining > 0)) {
      position++;
    }
    return Math.min(position, end);
  }

  /**
   * Returns the position of the last {@code count} code points, or {@code start} if there are
   * fewer.
   */
  public static int findLastCodePoints(byte[] data, int start, int end, long count) {
    int position = end;
    for (long i = 0; i < count && position > start; i++) {
      do {
        position--;
      } while (position > start && isContinuation(data[position]));
    }
    return position;
  }

  /** Returns the position after the well-formed multibyte sequence at {@code start}, or -1. */
  public static int skipSequence(byte[] data, int start, int end) {
    int first = data[start] & 0xFF;
    int length = first < 0xE0 ? 2 : first < 0xF0 ? 3 : 4;
    if (first < 0xC2 || first > 0xF4 || length > end - start) {
      return -1;
    }
    // The range of the second byte excludes overlong forms, surrogates and values past U+10FFFF.
    int second = data[start + 1] & 0xFF;
    if (second < (first == 0xE0 ? 0xA0 : first == 0xF0 ? 0x90 : 0x80)
        || second > (first == 0xED ? 0x9F : first == 0xF4 ? 0x8F : 0xBF)) {
      return -1;
    }
    for (int i = 2; i < length; i++) {
      if (!isContinuation(data[start + i])) {
        return -1;
      }
    }
    return start + length;
  }

  /** Decodes the one well-formed character from {@code start} to {@code end}. */
  public static int readCodePoint(byte[] data, int start, int end) {
    int codePoint = end == start + 1 ? data[start] : data[start] & (0x7F >> (end - start));
    for (int i = start + 1; i < end; i++) {
      codePoint = (codePoint << 6) | (data[i] & 0x3F);
    }
    return codePoint;
  }

  public static boolean containsNul(byte[] data, int start, int end) {
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      long word = readWord(data, position);
      if (((word - LOW_BITS) & ~word & HIGH_BITS) != 0) {
        return true;
      }
    }
    while (position < end && data[position] != 0) {
      position++;
    }
    return position < end;
  }

  /** Fails with 22021 for NUL, at which PostgreSQL clients would truncate a TEXT value. */
  public static String requireNoNul(String text) {
    if (text.indexOf('\0') >= 0) {
      throw createNulError();
    }
    return text;
  }

  public static QueryException createNulError() {
    return new QueryException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "text cannot contain NUL (\\u0000); keep the value as JSON or BYTEA");
  }

  /** Replaces NUL with U+FFFD, in a message or other text that identifies nothing. */
  public static String replaceNul(String text) {
    return text.replace('\0', '\uFFFD');
  }

  /** Fails with 22021 unless the range is well-formed. */
  public static void checkEncoding(byte[] data, int start, int end) {
    for (int position = isAscii(data, start, end) ? end : start; position < end; ) {
      int next = data[position] >= 0 ? position + 1 : skipSequence(data, position, end);
      if (next < 0) {
        throw new QueryException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\": 0x%02x".formatted(data[position]));
      }
      position = next;
    }
  }
}

package io.crossdock.execution.function.string;

import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.text.Utf8;
import java.util.Arrays;

/** Substring search that tests the first and last byte of eight candidate positions at a time. */
public final class ByteSearch {
  /** A search for a shorter needle takes nearly linear time, and needs no cancellation check. */
  static final int LONG_NEEDLE_BYTES = 256;

  private ByteSearch() {}

  /** Returns the first position of the needle in {@code data} before {@code end}, or -1. */
  public static int findBytes(
      byte[] data, int start, int end, byte[] needle, int needleStart, int needleLength) {
    if (needleLength == 0) {
      return start;
    }
    int needleEnd = needleStart + needleLength;
    long firstBytes = (needle[needleStart] & 0xFFL) * Utf8.LOW_BITS;
    long lastBytes = (needle[needleEnd - 1] & 0xFFL) * Utf8.LOW_BITS;
    int lastCandidate = end - needleLength;
    int position = start;
    // A word may extend past the end of the value, but not past the end of the buffer.
    int lastWordStart = Math.min(lastCandidate, data.length - needleLength - Long.BYTES + 1);
    for (; position <= lastWordStart; position += Long.BYTES) {
      long difference =
          (Utf8.readWord(data, position) ^ firstBytes)
              | (Utf8.readWord(data, position + needleLength - 1) ^ lastBytes);
      for (long zeros = (difference - Utf8.LOW_BITS) & ~difference & Utf8.HIGH_BITS;
          zeros != 0;
          zeros &= zeros - 1) {
        int candidate = position + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
        if (candidate <= lastCandidate
            && (needleLength == 1
                || Arrays.equals(
                    data, candidate, candidate + needleLength, needle, needleStart, needleEnd))) {
          return candidate;
        } else if (needleLength >= LONG_NEEDLE_BYTES) {
          CancellationCheck.throwIfCancelled();
        }
      }
    }
    for (; position <= lastCandidate; position++) {
      if (Arrays.equals(data, position, position + needleLength, needle, needleStart, needleEnd)) {
        return position;
      }
    }
    return -1;
  }
}

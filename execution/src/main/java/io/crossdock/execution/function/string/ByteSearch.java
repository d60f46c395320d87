package io.crossdock.execution.function.string;

import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.text.Utf8;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Substring search that tests three bytes of many candidate positions at a time. */
public final class ByteSearch {
  /** A search for a shorter needle takes nearly linear time, and needs no cancellation check. */
  static final int LONG_NEEDLE_BYTES = 256;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  /** A shorter range needs at most two words, which cost less than three vectors. */
  private static final int MIN_VECTOR_CANDIDATE_COUNT = 2 * Long.BYTES;

  private ByteSearch() {}

  /** Returns the first position of the needle in {@code data} before {@code end}, or -1. */
  public static int findBytes(
      byte[] data, int start, int end, byte[] needle, int needleStart, int needleLength) {
    if (needleLength == 0) {
      return start;
    }
    boolean usesVectors =
        end - start - needleLength >= MIN_VECTOR_CANDIDATE_COUNT
            && end <= data.length - BYTES.length()
            && BYTES.length() <= Long.SIZE;
    return usesVectors
        ? searchVectors(data, start, end, needle, needleStart, needleLength)
        : searchWords(data, start, end, needle, needleStart, needleLength);
  }

  private static int searchVectors(
      byte[] data, int start, int end, byte[] needle, int needleStart, int needleLength) {
    int lastOffset = needleLength - 1;
    // In two-byte characters, the odd offsets differ most.
    int innerOffset = Math.min(lastOffset, (needleLength - 1) / 2 | 1);
    int lastCandidate = end - needleLength;
    for (int position = start; position <= lastCandidate; position += BYTES.length()) {
      long candidates =
          matchBytes(data, position, needle[needleStart])
              & matchBytes(data, position + innerOffset, needle[needleStart + innerOffset])
              & matchBytes(data, position + lastOffset, needle[needleStart + lastOffset])
              & -1L >>> Math.max(0, Long.SIZE - 1 - (lastCandidate - position));
      for (; candidates != 0; candidates &= candidates - 1) {
        int candidate = position + Long.numberOfTrailingZeros(candidates);
        if (needleLength <= 3 || matchesAt(data, candidate, needle, needleStart, needleLength)) {
          return candidate;
        }
      }
    }
    return -1;
  }

  private static long matchBytes(byte[] data, int position, byte value) {
    return ByteVector.fromArray(BYTES, data, position).eq(value).toLong();
  }

  private static boolean matchesAt(
      byte[] data, int position, byte[] needle, int needleStart, int needleLength) {
    if (needleLength >= LONG_NEEDLE_BYTES) {
      CancellationCheck.throwIfCancelled();
    }
    return Arrays.equals(
        data, position, position + needleLength, needle, needleStart, needleStart + needleLength);
  }

  private static int searchWords(
      byte[] data, int start, int end, byte[] needle, int needleStart, int needleLength) {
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
                || matchesAt(data, candidate, needle, needleStart, needleLength))) {
          return candidate;
        }
      }
    }
    for (; position <= lastCandidate; position++) {
      if (matchesAt(data, position, needle, needleStart, needleLength)) {
        return position;
      }
    }
    return -1;
  }
}

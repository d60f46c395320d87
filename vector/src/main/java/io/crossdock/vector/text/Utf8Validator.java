package io.crossdock.vector.text;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Validates UTF-8 with SIMD comparisons. Each mask has one bit per byte of a vector. */
public final class Utf8Validator {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = BYTES.length();

  /** The last bytes of a vector that can start a sequence which ends in the next vector. */
  private static final int OVERLAP_BYTES = 3;

  private Utf8Validator() {}

  /** Returns true if the bytes from {@code start} to before {@code end} are well-formed. */
  public static boolean isValid(byte[] data, int start, int end) {
    int position = start;
    while (position < end && position <= data.length - LANE_COUNT && LANE_COUNT <= Long.SIZE) {
      int validCount = validateVector(data, position, Math.min(LANE_COUNT, end - position));
      if (validCount < 0) {
        return false;
      }
      position += validCount;
    }
    while (position >= 0 && position < end) {
      position = data[position] >= 0 ? position + 1 : Utf8.skipSequence(data, position, end);
    }
    return position >= 0;
  }

  /**
   * Returns the length of a well-formed prefix of {@code count} bytes, or -1 after an error. The
   * prefix excludes an incomplete sequence at the end of a vector, where the next call starts.
   */
  private static int validateVector(byte[] data, int position, int count) {
    ByteVector bytes = ByteVector.fromArray(BYTES, data, position);
    long rangeMask = -1L >>> -count;
    long nonAscii = bytes.lt((byte) 0).toLong() & rangeMask;
    if (nonAscii == 0) {
      return count;
    }
    long continuations = bytes.lt((byte) 0xC0).toLong() & rangeMask;
    long leads = nonAscii & ~continuations;
    long longLeads = leads & ~bytes.lt((byte) 0xE0).toLong();
    long errors = leads & bytes.lt((byte) 0xC2).toLong();
    long longestLeads = 0;
    if (longLeads != 0) {
      longestLeads = longLeads & ~bytes.lt((byte) 0xF0).toLong();
      // The range of the second byte excludes overlong forms, surrogates and values past U+10FFFF.
      long below90 = bytes.lt((byte) 0x90).toLong();
      long belowA0 = bytes.lt((byte) 0xA0).toLong();
      errors |= longLeads & ~bytes.lt((byte) 0xF5).toLong();
      errors |=
          continuations
              & ((bytes.eq((byte) 0xE0).toLong() << 1 & belowA0)
                  | (bytes.eq((byte) 0xED).toLong() << 1 & ~belowA0)
                  | (bytes.eq((byte) 0xF0).toLong() << 1 & below90)
                  | (bytes.eq((byte) 0xF4).toLong() << 1 & ~below90));
    }
    long mismatches = (leads << 1 | longLeads << 2 | longestLeads << 3) ^ continuations;
    if (count < LANE_COUNT - OVERLAP_BYTES) {
      return (errors | mismatches) == 0 ? count : -1;
    }
    long incompleteLeads =
        (leads & 1L << (count - 1))
            | (longLeads & 1L << (count - 2))
            | (longestLeads & 1L << (count - 3));
    return (errors | (mismatches & rangeMask)) == 0
        ? Math.min(count, Long.numberOfTrailingZeros(incompleteLeads))
        : -1;
  }
}

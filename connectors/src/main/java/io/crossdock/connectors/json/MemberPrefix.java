package io.crossdock.connectors.json;

import io.crossdock.vector.text.Utf8;

/** The validated bytes that last preceded a member's value, such as {@code ,"hub_id":}. */
final class MemberPrefix {
  private static final int MAX_LENGTH = 128;

  private final byte[] bytes = new byte[MAX_LENGTH];
  // Zero if nothing is remembered.
  private int length;
  private long firstWord;
  private long firstWordMask;
  private int lastWordOffset;
  private long lastWord;
  private int fieldIndex;
  private boolean isExactName;

  /** Returns the position after the remembered bytes if the input has them, and otherwise -1. */
  int matchBytes(byte[] data, int position, int end) {
    if (length == 0
        || length >= end - position
        || position > data.length - Long.BYTES
        || !hasOuterWords(data, position)) {
      return -1;
    }
    for (int offset = Long.BYTES; offset < lastWordOffset; offset += Long.BYTES) {
      if (Utf8.readWord(data, position + offset) != Utf8.readWord(bytes, offset)) {
        return -1;
      }
    }
    return position + length;
  }

  /**
   * Advances those of the first {@code count} of {@code positions} at which {@code data} has the
   * remembered bytes, and returns the mask of the others.
   */
  long skipInRecords(byte[] data, int[] positions, int count) {
    if (length == 0) {
      return -1;
    }
    int maxPosition = data.length - lastWordOffset - Long.BYTES;
    long mismatchMask = 0;
    for (int offset = Long.BYTES; offset < lastWordOffset; offset += Long.BYTES) {
      long word = Utf8.readWord(bytes, offset);
      for (int slot = 0; slot < count; slot++) {
        if (positions[slot] > maxPosition
            || Utf8.readWord(data, positions[slot] + offset) != word) {
          mismatchMask |= 1L << slot;
        }
      }
    }
    for (int slot = 0; slot < count; slot++) {
      int position = positions[slot];
      if (position <= maxPosition && hasOuterWords(data, position)) {
        positions[slot] = position + length;
      } else {
        mismatchMask |= 1L << slot;
      }
    }
    return mismatchMask;
  }

  private boolean hasOuterWords(byte[] data, int position) {
    return (((Utf8.readWord(data, position) ^ firstWord)
                | (Utf8.readWord(data, position + lastWordOffset) ^ lastWord))
            & firstWordMask)
        == 0;
  }

  MemberPrefix copyPrefix() {
    MemberPrefix copy = new MemberPrefix();
    copy.rememberBytes(bytes, 0, length, fieldIndex, isExactName);
    return copy;
  }

  void rememberBytes(byte[] data, int start, int end, int newFieldIndex, boolean isExact) {
    fieldIndex = newFieldIndex;
    isExactName = isExact;
    length = end - start <= MAX_LENGTH ? end - start : 0;
    System.arraycopy(data, start, bytes, 0, length);
    firstWord = Utf8.readWord(bytes, 0);
    firstWordMask = length >= Long.BYTES ? -1 : (1L << (length * Byte.SIZE)) - 1;
    lastWordOffset = Math.max(0, length - Long.BYTES);
    lastWord = Utf8.readWord(bytes, lastWordOffset);
  }

  /** Returns the index of the declared column, or -1 for an unknown field. */
  int getFieldIndex() {
    return fieldIndex;
  }

  boolean isExactName() {
    return isExactName;
  }
}

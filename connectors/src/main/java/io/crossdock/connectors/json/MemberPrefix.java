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
        || (((Utf8.readWord(data, position) ^ firstWord)
                    | (Utf8.readWord(data, position + lastWordOffset) ^ lastWord))
                & firstWordMask)
            != 0) {
      return -1;
    }
    for (int offset = Long.BYTES; offset < lastWordOffset; offset += Long.BYTES) {
      if (Utf8.readWord(data, position + offset) != Utf8.readWord(bytes, offset)) {
        return -1;
      }
    }
    return position + length;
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

package io.crossdock.execution.function.string;

import io.crossdock.vector.text.Utf8;
import java.util.function.IntUnaryOperator;

/** Converts the case of UTF-8 bytes without decoding them to a string. */
final class CaseConverter {
  private static final int LETTER_COUNT = 26;
  private static final char[] UPPER_PAIRS = tabulatePairs(Character::toUpperCase);
  private static final char[] LOWER_PAIRS = tabulatePairs(Character::toLowerCase);

  private CaseConverter() {}

  /**
   * Writes {@code length} bytes at {@code target} of {@code output}, and up to seven arbitrary ones
   * after them. Returns false if a character is malformed or would change its byte count.
   */
  static boolean tryConvert(
      byte[] data, int start, int length, boolean toUpper, byte[] output, int target) {
    int firstLetter = toUpper ? 'a' : 'A';
    long union = 0;
    int offset = 0;
    int wordBound = Math.min(length, data.length - start - Long.BYTES + 1);
    for (; offset < wordBound; offset += Long.BYTES) {
      long word = Utf8.readWord(data, start + offset);
      Utf8.writeWord(output, target + offset, convertAscii(word, firstLetter));
      union |= word;
    }
    for (; offset < length; offset++) {
      output[target + offset] = (byte) convertAscii(data[start + offset], firstLetter);
      union |= data[start + offset];
    }
    return (union & Utf8.HIGH_BITS) == 0
        || tryConvertSequences(output, target, target + length, toUpper);
  }

  /** Each addition sets the high bit of the bytes from a bound on, and cannot carry. */
  private static long convertAscii(long word, int firstLetter) {
    long lowBits = word & ~Utf8.HIGH_BITS;
    long fromFirst = lowBits + (0x80 - firstLetter) * Utf8.LOW_BITS;
    long afterLast = lowBits + (0x80 - firstLetter - LETTER_COUNT) * Utf8.LOW_BITS;
    return word ^ ((fromFirst & ~afterLast & ~word & Utf8.HIGH_BITS) >>> 2);
  }

  /** Returns the converted code point, or 0 unless both it and the original have two bytes. */
  private static char convertPair(byte[] text, int position, boolean toUpper) {
    return (text[position] & 0xE0) == 0xC0 && Utf8.isContinuation(text[position + 1])
        ? (toUpper ? UPPER_PAIRS : LOWER_PAIRS)
            [(text[position] & 0x1F) << 6 | (text[position + 1] & 0x3F)]
        : 0;
  }

  private static char[] tabulatePairs(IntUnaryOperator conversion) {
    char[] table = new char[0x800];
    for (int codePoint = 0x80; codePoint < table.length; codePoint++) {
      int converted = conversion.applyAsInt(codePoint);
      table[codePoint] = converted >= 0x80 && converted < table.length ? (char) converted : 0;
    }
    return table;
  }

  private static boolean tryConvertSequences(byte[] text, int start, int end, boolean toUpper) {
    for (int position = start; position < end; position++) {
      char pair =
          text[position] < 0 && position + 1 < end ? convertPair(text, position, toUpper) : 0;
      if (pair != 0) {
        text[position++] = (byte) (0xC0 | pair >> 6);
        text[position] = (byte) (0x80 | (pair & 0x3F));
      } else if (text[position] < 0) {
        int next = Utf8.skipSequence(text, position, end);
        if (next < 0 || !tryConvertSequence(text, position, next - position, toUpper)) {
          return false;
        }
        position = next - 1;
      }
    }
    return true;
  }

  private static boolean tryConvertSequence(byte[] text, int start, int length, boolean toUpper) {
    int codePoint = Utf8.readCodePoint(text, start, start + length);
    int converted = toUpper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint);
    int newLength = converted < 0x80 ? 1 : converted < 0x800 ? 2 : converted < 0x10000 ? 3 : 4;
    for (int i = length - 1; i > 0; i--) {
      text[start + i] = (byte) (0x80 | (converted & 0x3F));
      converted >>= 6;
    }
    text[start] = (byte) ((0xFF00 >> length) | converted);
    return newLength == length;
  }
}

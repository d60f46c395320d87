package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import io.crossdock.vector.text.Utf8;
import java.util.Arrays;

/**
 * Finds the fields of a record in UTF-8 bytes, without allocation. It declines each record that
 * needs a decision or an error, which {@link RecordParser} then reads: another number of fields, a
 * blank row, text around quotes, a backslash escape, an invalid byte or no line feed.
 */
final class PlainRecordScanner {
  static final int NO_MATCH = -1;

  private final boolean isCsv;
  private final boolean ignoresSpaces;
  private final byte delimiter;
  private final byte quote;
  private final byte escape;
  private final byte[] nullText;
  private final int[] starts;

  /** -1 for NULL. */
  private final int[] lengths;

  private final boolean[] hasEscapes;
  private int lineCount;

  /** Requires {@link FilePart#hasUsualQuoting}. */
  PlainRecordScanner(TextFormat format, FileLayout layout, int columnCount) {
    isCsv = format.kind() == TextFormat.Kind.CSV;
    ignoresSpaces = isCsv && layout.ignoresSpaces();
    delimiter = (byte) layout.delimiter().charAt(0);
    quote = (byte) (isCsv ? format.quote().charAt(0) : '\\');
    escape = (byte) format.escape().charAt(0);
    nullText = format.nullText().getBytes(UTF_8);
    starts = new int[columnCount];
    lengths = new int[columnCount];
    hasEscapes = new boolean[columnCount];
  }

  /**
   * Returns the position after the record at {@code start}, or {@link #NO_MATCH}. NUL follows the
   * text in {@code data}.
   */
  int scanRecord(byte[] data, int start) {
    int position = start;
    boolean hasValue = false;
    lineCount = 1;
    for (int field = 0; field < starts.length; field++) {
      if (field > 0 && data[position++] != delimiter) {
        return NO_MATCH;
      }
      hasEscapes[field] = false;
      if (data[position] != quote) {
        position = scanUnquotedField(data, position, field);
      } else {
        position =
            isCsv
                ? scanQuotedField(data, position + 1, field)
                : scanEscapedNull(data, position, field);
      }
      if (position == NO_MATCH) {
        return NO_MATCH;
      }
      hasValue = hasValue || (lengths[field] > 0 && !mayBeSpace(data, starts[field]));
    }
    position += data[position] == '\r' ? 1 : 0;
    boolean mayBeEndMarker = starts.length == 1 && lengths[0] == 2 && data[starts[0]] == '\\';
    return data[position] == '\n' && hasValue && !mayBeEndMarker ? position + 1 : NO_MATCH;
  }

  private int scanUnquotedField(byte[] data, int start, int field) {
    int end = findSpecialByte(data, start, delimiter);
    while (data[end] != delimiter && data[end] != '\n' && data[end] != '\r') {
      end = data[end] == quote ? NO_MATCH : skipCharacter(data, end);
      if (end == NO_MATCH) {
        return NO_MATCH;
      }
      end = findSpecialByte(data, end, delimiter);
    }
    int valueStart = start;
    int valueEnd = end;
    if (ignoresSpaces) {
      while (valueStart < valueEnd && data[valueStart] == ' ') {
        valueStart++;
      }
      while (valueStart < valueEnd && data[valueEnd - 1] == ' ') {
        valueEnd--;
      }
      if (valueStart < valueEnd
          && (mayBeSpace(data, valueStart) || mayBeSpace(data, valueEnd - 1))) {
        return NO_MATCH;
      }
    }
    int length = valueEnd - valueStart;
    starts[field] = valueStart;
    lengths[field] =
        length == nullText.length && Arrays.equals(data, valueStart, valueEnd, nullText, 0, length)
            ? -1
            : length;
    return end;
  }

  private int scanQuotedField(byte[] data, int start, int field) {
    for (int position = start; position != NO_MATCH; ) {
      position = findSpecialByte(data, position, escape);
      byte value = data[position];
      if (isEscapeSequence(data, position)) {
        hasEscapes[field] = true;
        position += 2;
      } else if (value == quote) {
        starts[field] = start;
        lengths[field] = position - start;
        return position + 1;
      } else {
        lineCount += value == '\n' || (value == '\r' && data[position + 1] != '\n') ? 1 : 0;
        position = skipCharacter(data, position);
      }
    }
    return NO_MATCH;
  }

  private boolean isEscapeSequence(byte[] data, int position) {
    return data[position] == escape
        && (data[position + 1] == quote || data[position + 1] == escape);
  }

  private int scanEscapedNull(byte[] data, int start, int field) {
    lengths[field] = -1;
    return nullText.length == 2
            && nullText[0] == '\\'
            && nullText[1] == 'N'
            && data[start + 1] == 'N'
        ? start + 2
        : NO_MATCH;
  }

  /** Returns the first quote, {@code other}, byte below 14 or byte of a multibyte sequence. */
  private int findSpecialByte(byte[] data, int start, byte other) {
    int position = start;
    for (; position <= data.length - Long.BYTES; position += Long.BYTES) {
      long word = Utf8.readWord(data, position);
      // Borrows only flag bytes that follow a match.
      long flags =
          (((word ^ (quote * Utf8.LOW_BITS)) - Utf8.LOW_BITS)
                  | ((word ^ (other * Utf8.LOW_BITS)) - Utf8.LOW_BITS)
                  | (word - ('\r' + 1) * Utf8.LOW_BITS)
                  | word)
              & Utf8.HIGH_BITS;
      if (flags != 0) {
        return position + (Long.numberOfTrailingZeros(flags) >>> 3);
      }
    }
    while (data[position] > '\r' && data[position] != quote && data[position] != other) {
      position++;
    }
    return position;
  }

  /** Returns {@link #NO_MATCH} for NUL and for an invalid sequence. */
  private static int skipCharacter(byte[] data, int position) {
    return data[position] > 0 ? position + 1 : Utf8.skipSequence(data, position, data.length);
  }

  /** Returns false if the character of the byte at {@code position} is not white space. */
  static boolean mayBeSpace(byte[] data, int position) {
    if (data[position] >= 0) {
      return data[position] <= ' ';
    }
    int first = position;
    while (Utf8.isContinuation(data[first])) {
      first--;
    }
    // All white space beyond ASCII has three bytes.
    return (data[first] & 0xF0) == 0xE0
        && Character.isWhitespace(
            ((data[first] & 0x0F) << 12)
                | ((data[first + 1] & 0x3F) << 6)
                | (data[first + 2] & 0x3F));
  }

  /** Returns the number of lines of the last record. */
  int getLineCount() {
    return lineCount;
  }

  int getStart(int field) {
    return starts[field];
  }

  /** Returns false if the last record's {@code field} differs from {@code text}. NULL is empty. */
  boolean mayEqual(byte[] data, int field, byte[] text) {
    return hasEscapes[field]
        || (lengths[field] < 0 && text.length == 0)
        || (lengths[field] == text.length
            && Arrays.equals(
                data, starts[field], starts[field] + text.length, text, 0, text.length));
  }

  /**
   * Removes the escape characters of {@code field} in place. Returns its length, or -1 for NULL.
   */
  int unescapeField(byte[] data, int field) {
    if (!hasEscapes[field]) {
      return lengths[field];
    }
    int target = starts[field];
    for (int source = target, end = target + lengths[field]; source < end; source++) {
      source += isEscapeSequence(data, source) ? 1 : 0;
      data[target++] = data[source];
    }
    return target - starts[field];
  }
}

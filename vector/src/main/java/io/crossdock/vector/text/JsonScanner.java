package io.crossdock.vector.text;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A validating cursor over RFC 8259 JSON in UTF-8. Invalid input fails with 22P02. */
public final class JsonScanner {
  /** The limit on the nesting of arrays and objects. */
  public static final int MAX_DEPTH = 256;

  private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
  private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};

  private byte[] data = new byte[0];
  private int start;
  private int position;
  private int end;
  private int depth;

  /** Places the cursor at the start of a document and returns this scanner. */
  public JsonScanner reset(byte[] newData, int offset, int length) {
    data = newData;
    start = offset;
    position = offset;
    end = offset + length;
    depth = 0;
    return this;
  }

  public byte[] getData() {
    return data;
  }

  public int getPosition() {
    return position;
  }

  /** Moves the cursor over input that the caller has validated itself. */
  public void setPosition(int newPosition) {
    position = newPosition;
  }

  /** Skips whitespace and returns the next byte without consuming it, or -1 at the end. */
  public int peekToken() {
    for (; position < end; position++) {
      int value = data[position] & 0xFF;
      if (value != ' ' && value != '\n' && value != '\r' && value != '\t') {
        return value;
      }
    }
    return -1;
  }

  public void expectEnd() {
    if (peekToken() >= 0) {
      throw createError("expected the end of input");
    }
  }

  public void expectToken(char token) {
    if (peekToken() != token) {
      throw createError("expected '" + token + "'");
    }
    position++;
  }

  /** Consumes an opening bracket, and returns true if a member follows and false if it closed. */
  public boolean enterContainer(char openingBracket) {
    expectToken(openingBracket);
    if (peekToken() == (openingBracket == '{' ? '}' : ']')) {
      position++;
      return false;
    }
    if (++depth > MAX_DEPTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "JSON is nested deeper than " + MAX_DEPTH + " levels");
    }
    return true;
  }

  /** Consumes a comma and returns true, or consumes {@code closingBracket} and returns false. */
  public boolean advanceMember(char closingBracket) {
    if (peekToken() == ',') {
      position++;
      return true;
    }
    expectToken(closingBracket);
    depth--;
    return false;
  }

  /** Validates and skips one value. */
  public void skipValue() {
    switch (peekToken()) {
      case '"' -> scanString(null);
      case '{' -> {
        for (boolean hasMember = enterContainer('{'); hasMember; hasMember = advanceMember('}')) {
          scanString(null);
          expectToken(':');
          skipValue();
        }
      }
      case '[' -> {
        for (boolean hasMember = enterContainer('['); hasMember; hasMember = advanceMember(']')) {
          skipValue();
        }
      }
      case 't' -> skipKeyword(TRUE);
      case 'f' -> skipKeyword(FALSE);
      case 'n' -> skipKeyword(NULL);
      default -> skipNumber();
    }
  }

  /** Replaces the contents of {@code output} with the next string, without quotes and escapes. */
  public void readString(TextBuffer output) {
    output.clear();
    scanString(output);
  }

  private void scanString(@Nullable TextBuffer output) {
    expectToken('"');
    int runStart = position;
    while (true) {
      if (position >= end) {
        throw createError("unterminated string");
      }
      byte value = data[position];
      if (value == '"' || value == '\\') {
        if (output != null) {
          output.appendBytes(data, runStart, position - runStart);
        }
        position++;
        if (value == '"') {
          return;
        }
        int codePoint = readEscape();
        if (output != null) {
          output.appendString(Character.toString(codePoint));
        }
        runStart = position;
      } else if (value >= ' ') {
        position++;
      } else {
        int next = value >= 0 ? -1 : Utf8.skipSequence(data, position, end);
        if (next < 0) {
          throw createError(value >= 0 ? "unescaped control character" : "invalid UTF-8");
        }
        position = next;
      }
    }
  }

  private int readEscape() {
    int escape = position < end ? data[position++] : -1;
    if (escape != 'u') {
      int index = "\"\\/bfnrt".indexOf(escape);
      if (index < 0) {
        throw createError("invalid escape sequence");
      }
      return "\"\\/\b\f\n\r\t".charAt(index);
    }
    char unit = readHexUnit();
    if (!Character.isSurrogate(unit)) {
      return unit;
    }
    if (end - position >= 2 && data[position] == '\\' && data[position + 1] == 'u') {
      position += 2;
      char low = readHexUnit();
      if (Character.isSurrogatePair(unit, low)) {
        return Character.toCodePoint(unit, low);
      }
    }
    throw createError("unpaired surrogate");
  }

  private char readHexUnit() {
    int unit = 0;
    for (int i = 0; i < 4; i++) {
      int digit = position < end ? Character.digit(data[position++], 16) : -1;
      if (digit < 0) {
        throw createError("expected four hexadecimal digits");
      }
      unit = unit * 16 + digit;
    }
    return (char) unit;
  }

  private void skipKeyword(byte[] keyword) {
    int keywordEnd = Math.min(end, position + keyword.length);
    if (!Arrays.equals(data, position, keywordEnd, keyword, 0, keyword.length)) {
      throw createError("expected " + new String(keyword, StandardCharsets.US_ASCII));
    }
    position = keywordEnd;
  }

  private void skipNumber() {
    skipByte('-');
    if (!skipByte('0')) {
      skipDigits();
    }
    if (skipByte('.')) {
      skipDigits();
    }
    if (skipByte('e') || skipByte('E')) {
      if (!skipByte('+')) {
        skipByte('-');
      }
      skipDigits();
    }
  }

  private void skipDigits() {
    int first = position;
    while (position < end && data[position] >= '0' && data[position] <= '9') {
      position++;
    }
    if (position == first) {
      throw createError("expected a value or digit");
    }
  }

  private boolean skipByte(char expected) {
    boolean matches = position < end && data[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  private QueryException createError(String cause) {
    return new QueryException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid JSON at byte %d: %s".formatted(position - start, cause));
  }
}

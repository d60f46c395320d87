package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's CSV format. Unlike in RFC 4180, spaces can surround a quoted value and belong to the
 * field, the escape character is special only within quotes, and only an unquoted field is NULL or
 * the end marker. A quote after other text starts a quoted part in COPY, and is literal otherwise.
 */
final class CsvParser implements RecordParser {
  private static final int END_OF_INPUT = -1;

  private final Reader reader;
  private final TextFormat format;
  private final char delimiter;
  private final char quote;
  private final char escape;
  private final boolean ignoresSpaces;
  private final char[] buffer = new char[8192];
  private final StringBuilder field = new StringBuilder();
  private int position;
  private int limit;
  private long nextLine = 1;
  private boolean isFieldQuoted;
  private boolean hasInnerQuote;

  CsvParser(Reader reader, TextFormat format, String delimiter, boolean ignoresSpaces) {
    this.reader = reader;
    this.format = format;
    this.delimiter = delimiter.charAt(0);
    this.ignoresSpaces = ignoresSpaces;
    quote = format.quote().charAt(0);
    escape = format.escape().charAt(0);
  }

  @Override
  public @Nullable TextRecord readRecord() throws IOException {
    if (peekCharacter() == END_OF_INPUT) {
      return null;
    }
    long line = nextLine;
    hasInnerQuote = false;
    List<@Nullable String> fields = new ArrayList<>();
    do {
      String text = readField();
      fields.add(!isFieldQuoted && text.equals(format.nullText()) ? null : text);
    } while (acceptCharacter(delimiter));
    acceptCharacter('\r');
    acceptCharacter('\n');
    nextLine++;
    boolean isEndMarker =
        format.isCopy() && fields.size() == 1 && !isFieldQuoted && END_MARKER.contentEquals(field);
    return new TextRecord(line, nextLine - line, fields, hasInnerQuote, isEndMarker);
  }

  private String readField() throws IOException {
    field.setLength(0);
    isFieldQuoted = false;
    int trimmedLength = 0;
    for (int next = peekCharacter();
        next != END_OF_INPUT && next != delimiter && next != '\n' && next != '\r';
        next = peekCharacter()) {
      position++;
      boolean isFieldStart = trimmedLength == 0 && !isFieldQuoted;
      if (next == quote && (isFieldStart || isFieldQuoted || format.isCopy())) {
        hasInnerQuote |= !isFieldStart;
        if (isFieldQuoted && !format.isCopy()) {
          // A doubled quote is accepted beside another escape character.
          field.append(quote);
        }
        readQuotedPart();
        trimmedLength = field.length();
      } else if (!Character.isWhitespace(next)) {
        if (isFieldQuoted && !format.isCopy()) {
          throw new InvalidRecordException("text follows a closing quote");
        }
        hasInnerQuote |= isFieldQuoted || next == quote;
        trimmedLength = field.append((char) next).length();
      } else if (!ignoresSpaces || !isFieldStart) {
        field.append((char) next);
      }
    }
    return field.substring(0, ignoresSpaces ? trimmedLength : field.length());
  }

  /** Reads from after an opening quote to after the closing quote. */
  private void readQuotedPart() throws IOException {
    isFieldQuoted = true;
    for (int next = peekCharacter(); next != END_OF_INPUT; next = peekCharacter()) {
      position++;
      if (next == escape && (peekCharacter() == quote || peekCharacter() == escape)) {
        next = buffer[position++];
      } else if (next == quote) {
        return;
      } else if (next == '\n' || (next == '\r' && peekCharacter() != '\n')) {
        nextLine++;
      }
      field.append((char) next);
    }
    throw new InvalidRecordException("a closing quote is missing");
  }

  private boolean acceptCharacter(char expected) throws IOException {
    boolean isMatch = peekCharacter() == expected;
    position += isMatch ? 1 : 0;
    return isMatch;
  }

  private int peekCharacter() throws IOException {
    if (position == limit) {
      position = 0;
      limit = reader.read(buffer);
    }
    return limit < 0 ? END_OF_INPUT : buffer[position];
  }

  @Override
  public boolean hasBufferedInput() {
    return position < limit;
  }

  @Override
  public long getNextLine() {
    return nextLine;
  }
}

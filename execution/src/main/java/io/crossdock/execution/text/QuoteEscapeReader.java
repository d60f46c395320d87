package io.crossdock.execution.text;

import io.crossdock.plan.TextFormat;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Translates CSV with an escape character to RFC 4180. As in PostgreSQL, the character is special
 * only within quotes, before a quote or itself; the escape of Commons CSV would also change {@code
 * C:\new}.
 */
final class QuoteEscapeReader extends Reader {
  private final BufferedReader input;
  private final char quote;
  private final char escape;
  private final char delimiter;
  private boolean isFieldStart = true;
  private boolean isQuoted;
  private boolean hasPendingQuote;

  QuoteEscapeReader(Reader input, TextFormat format, String delimiter) {
    this.input = new BufferedReader(input);
    this.quote = format.quote().charAt(0);
    this.escape = format.escape().charAt(0);
    this.delimiter = delimiter.charAt(0);
  }

  @Override
  public int read(char[] destination, int offset, int length) throws IOException {
    for (int count = 0; count < length; count++) {
      int character = translateCharacter();
      if (character < 0) {
        return count == 0 ? -1 : count;
      }
      destination[offset + count] = (char) character;
    }
    return length;
  }

  private int translateCharacter() throws IOException {
    if (hasPendingQuote) {
      hasPendingQuote = false;
      return quote;
    }
    int character = input.read();
    if (!isQuoted) {
      isQuoted = isFieldStart && character == quote;
      isFieldStart =
          character == delimiter
              || character == '\n'
              || character == '\r'
              || (isFieldStart && character == ' ');
    } else if (character == escape || character == quote) {
      input.mark(1);
      int next = input.read();
      if (next == quote || next == character) {
        hasPendingQuote = next == quote;
        return next;
      }
      input.reset();
      isQuoted = character != quote;
    }
    return character;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}

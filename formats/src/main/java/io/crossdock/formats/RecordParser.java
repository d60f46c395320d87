package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits CSV or COPY text into records. */
interface RecordParser {
  /** psql sends this line after the data of a script. */
  String END_MARKER = "\\.";

  /** A record has invalid quoting or an invalid escape. */
  final class InvalidRecordException extends IOException {
    InvalidRecordException(String message) {
      super(message);
    }
  }

  /** Returns null at the end. Throws {@link InvalidRecordException} for invalid quoting. */
  @Nullable TextRecord readRecord() throws IOException;

  /** Returns the first line of the next record. */
  long getNextLine();

  /**
   * Returns whether the parser has taken characters from its reader that follow the last record.
   */
  boolean hasBufferedInput() throws IOException;

  /** {@code ignoresSpaces} removes the spaces around the fields of CSV. */
  static RecordParser createParser(
      Reader reader, TextFormat format, String delimiter, boolean ignoresSpaces) {
    return format.kind() == TextFormat.Kind.CSV
        ? new CsvParser(reader, format, delimiter, ignoresSpaces)
        : new CopyText(reader, format, delimiter);
  }

  /** Returns the first records of {@code sample}, up to an invalid one or the end marker. */
  static List<TextRecord> parseSample(
      String sample, TextFormat format, String delimiter, boolean ignoresSpaces, int maxRecordCount)
      throws IOException {
    RecordParser parser = createParser(new StringReader(sample), format, delimiter, ignoresSpaces);
    List<TextRecord> records = new ArrayList<>();
    try {
      for (TextRecord record = parser.readRecord();
          record != null && !record.isEndMarker() && records.size() < maxRecordCount;
          record = parser.readRecord()) {
        records.add(record);
      }
    } catch (InvalidRecordException _) {
      // The delimiter is wrong, the sample ends within quotes, or the full read reports the error.
    }
    return records;
  }

  /** PostgreSQL's text format: one record per line, with backslash escapes. */
  final class CopyText implements RecordParser {
    private static final Pattern ESCAPE =
        Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);

    private final BufferedReader reader;
    private final String nullText;
    private final char delimiter;
    private long nextLine = 1;

    private CopyText(Reader reader, TextFormat format, String delimiter) {
      this.reader = new BufferedReader(reader);
      this.nullText = format.nullText();
      this.delimiter = delimiter.charAt(0);
    }

    @Override
    public @Nullable TextRecord readRecord() throws IOException {
      String text = reader.readLine();
      if (text == null) {
        return null;
      } else if (text.equals(END_MARKER)) {
        return new TextRecord(nextLine++, 1, List.of(), false, true);
      }
      List<@Nullable String> fields = new ArrayList<>();
      int start = 0;
      boolean isEscaped = false;
      for (int i = 0; i <= text.length(); i++) {
        if (i == text.length() || (!isEscaped && text.charAt(i) == delimiter)) {
          String field = text.substring(start, i);
          fields.add(field.equals(nullText) ? null : unescapeField(field));
          start = i + 1;
        } else {
          isEscaped = !isEscaped && text.charAt(i) == '\\';
        }
      }
      if (isEscaped) {
        throw new InvalidRecordException(
            "the line ends with a backslash; write a line break as \\n");
      }
      return new TextRecord(nextLine++, fields);
    }

    /** An octal or hexadecimal escape is one byte of UTF-8, so the replacement works on bytes. */
    private static String unescapeField(String field) throws IOException {
      if (field.indexOf('\\') < 0) {
        return field;
      }
      String bytes =
          ESCAPE
              .matcher(new String(field.getBytes(UTF_8), StandardCharsets.ISO_8859_1))
              .replaceAll(escape -> Matcher.quoteReplacement(String.valueOf(decodeEscape(escape))));
      try {
        return UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(bytes.getBytes(StandardCharsets.ISO_8859_1)))
            .toString();
      } catch (CharacterCodingException _) {
        throw new InvalidRecordException("the escaped bytes are not UTF-8");
      }
    }

    private static char decodeEscape(MatchResult escape) {
      if (escape.group(3) == null) {
        return (char)
            (0xFF
                & (escape.group(1) != null
                    ? Integer.parseInt(escape.group(1), 8)
                    : Integer.parseInt(escape.group(2), 16)));
      }
      int index = RowFormatter.ESCAPE_LETTERS.indexOf(escape.group(3));
      return index < 0 ? escape.group(3).charAt(0) : RowFormatter.ESCAPED_CHARACTERS.charAt(index);
    }

    @Override
    public boolean hasBufferedInput() throws IOException {
      return reader.ready();
    }

    @Override
    public long getNextLine() {
      return nextLine;
    }
  }
}

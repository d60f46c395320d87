package io.crossdock.execution.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Formats the lines of COPY TO, as PostgreSQL does. Not thread-safe. */
public final class RowFormatter {
  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000B";
  static final String ESCAPE_LETTERS = "bfnrtv";

  /** A reader removes this character from the start of a file, unless it is quoted or escaped. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final TextFormat format;
  private final String delimiter;
  private final ZoneId zone;
  private final byte[] delimiterBytes;
  private final byte[] nullBytes;
  private final TextBuffer field = new TextBuffer();
  private final ByteSink line = new ByteSink();

  /** True for each byte that can make {@link #escapeField} change a field. */
  private final boolean[] isSpecialByte = new boolean[256];

  public RowFormatter(TextFormat format, ZoneId zone) {
    if (format.kind() == TextFormat.Kind.JSON
        || format.decimalSeparator() != null
        || format.dateOrder() != null
        || format.hasSpaceAfterDelimiter()
        || !format.encoding().equals(UTF_8.name())) {
      throw QueryException.createUnsupported(
          "COPY TO with the format json, decimal_separator, date_order, a space after the delimiter or an encoding other than UTF8");
    }
    this.format = format;
    this.delimiter = format.getDelimiterOrDefault();
    this.zone = zone;
    delimiterBytes = delimiter.getBytes(UTF_8);
    nullBytes = format.nullText().getBytes(UTF_8);
    for (byte special : (ESCAPED_CHARACTERS + '\\' + delimiter + format.quote()).getBytes(UTF_8)) {
      isSpecialByte[Byte.toUnsignedInt(special)] = true;
    }
    isSpecialByte[Byte.toUnsignedInt(BYTE_ORDER_MARK.getBytes(UTF_8)[0])] = true;
  }

  public byte[] formatHeader(List<String> names) {
    return names.stream()
        .map(this::escapeField)
        .collect(Collectors.joining(delimiter, "", "\n"))
        .getBytes(UTF_8);
  }

  public byte[] formatRow(RowBatch batch, int row, int columnCount) {
    line.clear();
    for (int i = 0; i < columnCount; i++) {
      if (i > 0) {
        line.write(delimiterBytes);
      }
      ColumnVector column = batch.getColumn(i);
      if (column.isNull(row)) {
        line.write(nullBytes);
        continue;
      }
      field.clear();
      ValueText.appendText(column, row, zone, field);
      if (mayNeedEscaping(field.getData(), field.getSize())) {
        line.write(escapeField(field.toString()).getBytes(UTF_8));
      } else {
        line.write(field.getData(), 0, field.getSize());
      }
    }
    line.write('\n');
    return line.toByteArray();
  }

  private boolean mayNeedEscaping(byte[] text, int length) {
    boolean hasSpecialByte = false;
    for (int i = 0; i < length; i++) {
      hasSpecialByte |= isSpecialByte[Byte.toUnsignedInt(text[i])];
    }
    return hasSpecialByte || Arrays.equals(text, 0, length, nullBytes, 0, nullBytes.length);
  }

  private String escapeField(String text) {
    if (format.kind() == TextFormat.Kind.CSV) {
      String quote = format.quote();
      boolean needsQuotes =
          text.equals(format.nullText())
              || text.equals(RecordParser.END_MARKER)
              || text.startsWith(BYTE_ORDER_MARK)
              || text.contains(delimiter)
              || text.contains(quote)
              || text.contains("\n")
              || text.contains("\r");
      if (!needsQuotes) {
        return text;
      }
      String escape = format.escape();
      String content = escape.equals(quote) ? text : text.replace(escape, escape + escape);
      return quote + content.replace(quote, escape + quote) + quote;
    }
    StringBuilder escaped = new StringBuilder(text.length());
    if (text.startsWith(BYTE_ORDER_MARK)) {
      escaped.append('\\');
    }
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      int index = ESCAPED_CHARACTERS.indexOf(character);
      if (index >= 0 || character == '\\' || character == delimiter.charAt(0)) {
        escaped.append('\\');
      }
      escaped.append(index >= 0 ? ESCAPE_LETTERS.charAt(index) : character);
    }
    return escaped.toString();
  }
}

package io.crossdock.formats;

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

/** Formats the lines of COPY TO, as PostgreSQL does. Not thread-safe. */
public final class RowFormatter {
  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000B";
  static final String ESCAPE_LETTERS = "bfnrtv";

  /** A reader removes this character from the start of a file, unless it is quoted or escaped. */
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private static final byte[] END_MARKER = RecordParser.END_MARKER.getBytes(UTF_8);

  private final TextFormat format;
  private final ZoneId zone;
  private final byte[] delimiterBytes;
  private final byte[] quoteBytes;
  private final byte[] escapeBytes;
  private final byte[] nullBytes;

  /** Whether no number or date can contain a special byte or equal the NULL text. */
  private final boolean hasPlainScalars;

  private final TextBuffer field = new TextBuffer();
  private final ByteSink lines = new ByteSink();

  /** True for each byte that can make {@link #appendField} change a field. */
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
    String delimiter = format.getDelimiterOrDefault();
    this.zone = zone;
    delimiterBytes = delimiter.getBytes(UTF_8);
    quoteBytes = format.quote().getBytes(UTF_8);
    escapeBytes = format.escape().getBytes(UTF_8);
    nullBytes = format.nullText().getBytes(UTF_8);
    hasPlainScalars =
        ",;|\t".contains(delimiter)
            && format.quote().equals("\"")
            && List.of("", "\\N").contains(format.nullText());
    for (byte special : (ESCAPED_CHARACTERS + '\\' + delimiter + format.quote()).getBytes(UTF_8)) {
      isSpecialByte[Byte.toUnsignedInt(special)] = true;
    }
    isSpecialByte[Byte.toUnsignedInt(BYTE_ORDER_MARK[0])] = true;
  }

  /** Requires that {@link #getLines} is empty. */
  public byte[] formatHeader(List<String> names) {
    for (int i = 0; i < names.size(); i++) {
      if (i > 0) {
        lines.write(delimiterBytes);
      }
      byte[] name = names.get(i).getBytes(UTF_8);
      appendField(name, name.length);
    }
    lines.write('\n');
    byte[] header = lines.toByteArray();
    lines.clear();
    return header;
  }

  /** Returns a formatter for another thread. */
  public RowFormatter copyFormatter() {
    return new RowFormatter(format, zone);
  }

  /** Returns the output of {@link #appendRow}, which the caller clears. */
  public ByteSink getLines() {
    return lines;
  }

  public void appendRow(RowBatch batch, int row) {
    for (int i = 0; i < batch.getColumnCount(); i++) {
      if (i > 0) {
        lines.write(delimiterBytes);
      }
      ColumnVector column = batch.getColumn(i);
      if (column.isNull(row)) {
        lines.write(nullBytes);
        continue;
      }
      field.clear();
      ValueText.appendText(column, row, zone, field);
      if (hasPlainScalars
          && (column.getType().isNumber() || DateFormat.isDateType(column.getType()))) {
        lines.write(field.getData(), 0, field.getSize());
      } else {
        appendField(field.getData(), field.getSize());
      }
    }
    lines.write('\n');
  }

  /** Escapes the UTF-8 bytes without copying them, since a value can take much of the heap. */
  private void appendField(byte[] text, int length) {
    if (!mayNeedEscaping(text, length)) {
      lines.write(text, 0, length);
    } else if (format.kind() != TextFormat.Kind.CSV) {
      appendEscapedField(text, length);
    } else if (needsQuotes(text, length)) {
      appendQuotedField(text, length);
    } else {
      lines.write(text, 0, length);
    }
  }

  private boolean mayNeedEscaping(byte[] text, int length) {
    boolean hasSpecialByte = false;
    for (int i = 0; i < length; i++) {
      hasSpecialByte |= isSpecialByte[Byte.toUnsignedInt(text[i])];
    }
    return hasSpecialByte || equalsBytes(text, length, nullBytes);
  }

  private boolean needsQuotes(byte[] text, int length) {
    for (int i = 0; i < length; i++) {
      if (text[i] == '\n'
          || text[i] == '\r'
          || hasBytesAt(text, length, i, delimiterBytes)
          || hasBytesAt(text, length, i, quoteBytes)) {
        return true;
      }
    }
    return equalsBytes(text, length, nullBytes)
        || equalsBytes(text, length, END_MARKER)
        || hasBytesAt(text, length, 0, BYTE_ORDER_MARK);
  }

  private void appendQuotedField(byte[] text, int length) {
    lines.write(quoteBytes);
    for (int i = 0; i < length; i++) {
      if (hasBytesAt(text, length, i, quoteBytes) || hasBytesAt(text, length, i, escapeBytes)) {
        lines.write(escapeBytes);
      }
      lines.write(text[i]);
    }
    lines.write(quoteBytes);
  }

  private void appendEscapedField(byte[] text, int length) {
    if (hasBytesAt(text, length, 0, BYTE_ORDER_MARK)) {
      lines.write('\\');
    }
    for (int i = 0; i < length; i++) {
      int index = ESCAPED_CHARACTERS.indexOf(text[i]);
      if (index >= 0 || text[i] == '\\' || hasBytesAt(text, length, i, delimiterBytes)) {
        lines.write('\\');
      }
      lines.write(index >= 0 ? ESCAPE_LETTERS.charAt(index) : text[i]);
    }
  }

  private static boolean equalsBytes(byte[] text, int length, byte[] expected) {
    return Arrays.equals(text, 0, length, expected, 0, expected.length);
  }

  private static boolean hasBytesAt(byte[] text, int length, int offset, byte[] expected) {
    int end = offset + expected.length;
    return end <= length
        && text[offset] == expected[0]
        && Arrays.equals(text, offset, end, expected, 0, expected.length);
  }
}

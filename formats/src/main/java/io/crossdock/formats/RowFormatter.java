package io.crossdock.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.text.ColumnText;
import io.crossdock.vector.text.Utf8;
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

  private static final int SHORT_VALUE_BYTES = 3 * Long.BYTES;

  private final TextFormat format;
  private final ZoneId zone;
  private final byte[] delimiterBytes;
  private final byte[] quoteBytes;
  private final byte[] escapeBytes;
  private final byte[] nullBytes;

  /** Whether no number or date can contain a special byte or equal the NULL text. */
  private final boolean hasPlainScalars;

  private ColumnText[] texts = new ColumnText[0];
  private boolean[] isPlainColumn = new boolean[0];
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
      appendField(name, 0, name.length);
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

  public void selectRows(RowBatch batch, int firstRow, int rowCount) {
    texts = ColumnText.selectColumns(texts, batch, firstRow, rowCount, zone);
    isPlainColumn = new boolean[texts.length];
    for (int i = 0; i < texts.length; i++) {
      DataType type = batch.getColumn(i).getType();
      isPlainColumn[i] = hasPlainScalars && (type.isNumber() || DateFormat.isDateType(type));
    }
  }

  /** Appends the line of a selected {@code row}. */
  public void appendRow(int row) {
    for (int i = 0; i < texts.length; i++) {
      ColumnText text = texts[i];
      int length = text.locateRow(row);
      byte[] data = text.getData();
      int start = text.getStart(row);
      boolean isLast = i == texts.length - 1;
      byte terminator = isLast ? (byte) '\n' : delimiterBytes[0];
      if (length < 0) {
        appendTerminated(nullBytes, 0, nullBytes.length, terminator);
      } else if (isPlainColumn[i] || !mayNeedEscaping(data, start, start + length)) {
        appendTerminated(data, start, length, terminator);
      } else {
        appendField(data, start, start + length);
        lines.write(terminator);
      }
      if (delimiterBytes.length > 1 && !isLast) {
        lines.write(delimiterBytes, 1, delimiterBytes.length - 1);
      }
    }
    if (texts.length == 0) {
      lines.write('\n');
    }
  }

  /** Copies a short value as three words, which takes a fraction of the time of a call. */
  private void appendTerminated(byte[] data, int start, int length, byte terminator) {
    int offset = lines.allocate(length + 1L);
    byte[] output = lines.getBytes();
    if (length <= SHORT_VALUE_BYTES && start <= data.length - SHORT_VALUE_BYTES) {
      for (int i = 0; i < SHORT_VALUE_BYTES; i += Long.BYTES) {
        Utf8.writeWord(output, offset + i, Utf8.readWord(data, start + i));
      }
    } else {
      System.arraycopy(data, start, output, offset, length);
    }
    output[offset + length] = terminator;
  }

  /** Escapes the UTF-8 bytes without copying them, since a value can take much of the heap. */
  private void appendField(byte[] text, int start, int end) {
    if (!mayNeedEscaping(text, start, end)) {
      lines.write(text, start, end - start);
    } else if (format.kind() != TextFormat.Kind.CSV) {
      appendEscapedField(text, start, end);
    } else if (needsQuotes(text, start, end)) {
      appendQuotedField(text, start, end);
    } else {
      lines.write(text, start, end - start);
    }
  }

  private boolean mayNeedEscaping(byte[] text, int start, int end) {
    boolean hasSpecialByte = false;
    for (int i = start; i < end; i++) {
      hasSpecialByte |= isSpecialByte[Byte.toUnsignedInt(text[i])];
    }
    return hasSpecialByte || equalsBytes(text, start, end, nullBytes);
  }

  private boolean needsQuotes(byte[] text, int start, int end) {
    for (int i = start; i < end; i++) {
      if (text[i] == '\n'
          || text[i] == '\r'
          || hasBytesAt(text, end, i, delimiterBytes)
          || hasBytesAt(text, end, i, quoteBytes)) {
        return true;
      }
    }
    return equalsBytes(text, start, end, nullBytes)
        || equalsBytes(text, start, end, END_MARKER)
        || hasBytesAt(text, end, start, BYTE_ORDER_MARK);
  }

  private void appendQuotedField(byte[] text, int start, int end) {
    lines.write(quoteBytes);
    for (int i = start; i < end; i++) {
      if (hasBytesAt(text, end, i, quoteBytes) || hasBytesAt(text, end, i, escapeBytes)) {
        lines.write(escapeBytes);
      }
      lines.write(text[i]);
    }
    lines.write(quoteBytes);
  }

  private void appendEscapedField(byte[] text, int start, int end) {
    if (hasBytesAt(text, end, start, BYTE_ORDER_MARK)) {
      lines.write('\\');
    }
    for (int i = start; i < end; i++) {
      int index = ESCAPED_CHARACTERS.indexOf(text[i]);
      if (index >= 0 || text[i] == '\\' || hasBytesAt(text, end, i, delimiterBytes)) {
        lines.write('\\');
      }
      lines.write(index >= 0 ? ESCAPE_LETTERS.charAt(index) : text[i]);
    }
  }

  private static boolean equalsBytes(byte[] text, int start, int end, byte[] expected) {
    return end - start == expected.length
        && Arrays.equals(text, start, end, expected, 0, expected.length);
  }

  private static boolean hasBytesAt(byte[] text, int textEnd, int offset, byte[] expected) {
    int end = offset + expected.length;
    return end <= textEnd
        && text[offset] == expected[0]
        && Arrays.equals(text, offset, end, expected, 0, expected.length);
  }
}

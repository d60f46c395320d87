package io.crossdock.execution.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.plan.TextFormat;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats the lines of COPY TO, as PostgreSQL does. */
public final class RowFormatter {
  static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000B";
  static final String ESCAPE_LETTERS = "bfnrtv";

  private final TextFormat format;
  private final String delimiter;
  private final ZoneId zone;

  public RowFormatter(TextFormat format, ZoneId zone) {
    if (format.kind() == TextFormat.Kind.JSON
        || format.decimalSeparator() != null
        || format.dateOrder() != null
        || !format.encoding().equals(UTF_8.name())) {
      throw QueryException.createUnsupported(
          "COPY TO with the format json, decimal_separator, date_order or an encoding other than UTF8");
    }
    this.format = format;
    this.delimiter = Objects.requireNonNullElse(format.delimiter(), ",");
    this.zone = zone;
  }

  public byte[] formatHeader(List<String> names) {
    return joinFields(names.stream().map(this::escapeField));
  }

  public byte[] formatRow(RowBatch batch, int row, int columnCount) {
    return joinFields(
        IntStream.range(0, columnCount)
            .mapToObj(batch::getColumn)
            .map(column ->
                column.isNull(row)
                    ? format.nullText()
                    : escapeField(ValueText.format(column, row, zone))));
  }

  private byte[] joinFields(Stream<String> fields) {
    return fields.collect(Collectors.joining(delimiter, "", "\n")).getBytes(UTF_8);
  }

  private String escapeField(String text) {
    if (format.kind() == TextFormat.Kind.CSV) {
      String quote = format.quote();
      boolean needsQuotes =
          text.equals(format.nullText())
              || text.equals(DelimitedReader.END_MARKER)
              || text.contains(delimiter)
              || text.contains(quote)
              || text.contains("\n")
              || text.contains("\r");
      return needsQuotes ? quote + text.replace(quote, quote + quote) + quote : text;
    }
    StringBuilder escaped = new StringBuilder(text.length());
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

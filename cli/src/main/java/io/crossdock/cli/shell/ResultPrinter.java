package io.crossdock.cli.shell;

import io.crossdock.cli.command.CommandException;
import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints a result as an aligned table or as CSV. */
final class ResultPrinter {
  private static final Set<Integer> NUMBER_TYPES =
      Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.NUMERIC, Types.REAL, Types.DOUBLE);

  enum Format {
    TABLE,
    CSV
  }

  private final PrintWriter output;
  private final Format format;

  ResultPrinter(PrintWriter output, Format format) {
    this.output = output;
    this.format = format;
  }

  void printResult(ResultSet result) throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    List<List<@Nullable String>> rows = new ArrayList<>();
    List<@Nullable String> header = new ArrayList<>();
    boolean[] isRightAligned = new boolean[metadata.getColumnCount()];
    for (int index = 0; index < isRightAligned.length; index++) {
      header.add(metadata.getColumnLabel(index + 1));
      isRightAligned[index] = NUMBER_TYPES.contains(metadata.getColumnType(index + 1));
    }
    rows.add(header);
    while (result.next()) {
      List<@Nullable String> row = new ArrayList<>();
      for (int index = 0; index < isRightAligned.length; index++) {
        row.add(result.getString(index + 1));
      }
      rows.add(row);
    }
    if (format == Format.CSV) {
      rows.forEach(row ->
          output.println(
              row.stream().map(ResultPrinter::quoteCsvField).collect(Collectors.joining(","))));
    } else {
      printTable(rows, isRightAligned);
    }
    flushOutput();
  }

  void printUpdateCount(long rowCount) {
    printStatus(rowCount > 0 ? "OK " + formatRowCount(rowCount) : "OK");
  }

  void printStatus(String status) {
    if (format == Format.TABLE) {
      output.println(status);
      flushOutput();
    }
  }

  /** Stops a script whose output is lost, before a later statement can delete the exported rows. */
  private void flushOutput() {
    if (output.checkError()) {
      throw new CommandException("cannot write the result to standard output");
    }
  }

  /** As in psql, NULL is an empty field, and an empty string and COPY's end marker are quoted. */
  static String quoteCsvField(@Nullable String value) {
    if (value == null) {
      return "";
    }
    boolean needsQuotes =
        value.isEmpty()
            || value.equals("\\.")
            || value.chars().anyMatch(character -> ",\"\r\n".indexOf(character) >= 0);
    return needsQuotes ? '"' + value.replace("\"", "\"\"") + '"' : value;
  }

  private void printTable(List<List<@Nullable String>> rows, boolean[] isRightAligned) {
    List<List<String>> cells =
        rows.stream().map(row -> row.stream().map(ResultPrinter::formatCell).toList()).toList();
    int[] widths = new int[isRightAligned.length];
    for (List<String> row : cells) {
      Arrays.setAll(widths, index -> Math.max(widths[index], row.get(index).length()));
    }
    for (int rowIndex = 0; rowIndex < cells.size(); rowIndex++) {
      StringJoiner line = new StringJoiner(" | ", " ", "");
      for (int index = 0; index < widths.length; index++) {
        String cell = cells.get(rowIndex).get(index);
        String padding = " ".repeat(widths[index] - cell.length());
        line.add(isRightAligned[index] ? padding + cell : cell + padding);
      }
      output.println(line.toString().stripTrailing());
      if (rowIndex == 0) {
        output.println(
            Arrays.stream(widths)
                .mapToObj(width -> "-".repeat(width + 2))
                .collect(Collectors.joining("+")));
      }
    }
    output.println(formatRowCount(cells.size() - 1));
  }

  /** Escapes control characters, which a terminal would interpret. */
  private static String formatCell(@Nullable String value) {
    StringBuilder cell = new StringBuilder();
    for (int codePoint : Objects.toString(value, "").codePoints().toArray()) {
      if (Character.isISOControl(codePoint)) {
        cell.append(codePoint == '\n' ? "\\n" : "\\x%02X".formatted(codePoint));
      } else {
        cell.appendCodePoint(codePoint);
      }
    }
    return cell.toString();
  }

  private static String formatRowCount(long rowCount) {
    return rowCount == 1 ? "(1 row)" : "(" + rowCount + " rows)";
  }
}

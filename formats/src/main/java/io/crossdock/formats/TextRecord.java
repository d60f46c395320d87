package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one record of a delimited file; null is NULL.
 *
 * @param line the number, from 1, of the record's first line
 * @param hasInnerQuote whether a CSV field has a quote that neither starts nor ends it
 * @param isEndMarker whether the line is COPY's end marker, which has no quote or escape
 */
record TextRecord(
    long line,
    long lineCount,
    List<@Nullable String> fields,
    boolean hasInnerQuote,
    boolean isEndMarker) {
  TextRecord(long line, List<@Nullable String> fields) {
    this(line, 1, fields, false, false);
  }

  TextRecord withLine(long newLine) {
    return new TextRecord(newLine, lineCount, fields, hasInnerQuote, isEndMarker);
  }

  static boolean isBlank(@Nullable String field) {
    return field == null || field.isBlank();
  }

  static List<String> listNames(List<TableColumn> columns) {
    return columns.stream().map(column -> TextFormat.normalizeName(column.name())).toList();
  }

  @Nullable String findField(int index) {
    return index < fields.size() ? fields.get(index) : null;
  }

  int countValues() {
    return (int) fields.stream().filter(field -> !isBlank(field)).count();
  }

  /** Returns the number of fields, without the blank ones at the end. */
  int getTrimmedSize() {
    int size = fields.size();
    while (size > 0 && isBlank(fields.get(size - 1))) {
      size--;
    }
    return size;
  }

  boolean hasColumnCount(int columnCount) {
    return fields.size() >= columnCount && getTrimmedSize() <= columnCount;
  }

  List<String> getNames() {
    return fields.stream().limit(getTrimmedSize()).map(TextFormat::normalizeName).toList();
  }

  /** Returns whether a field is the name that {@code names} has at the same index. */
  boolean sharesName(List<String> names) {
    List<String> ownNames = getNames();
    return IntStream.range(0, Math.min(ownNames.size(), names.size()))
        .anyMatch(i -> !names.get(i).isEmpty() && names.get(i).equals(ownNames.get(i)));
  }

  boolean hasSeveralNames() {
    return countValues() > 1 && !hasDataValue();
  }

  /** Returns whether a field is a number or a date. */
  boolean hasDataValue() {
    return fields.stream()
        .anyMatch(field ->
            field != null
                && (ValueFormat.isNumber(field.strip()) || ValueFormat.isDate(field.strip())));
  }

  /** Returns the values of one column that are not blank, without surrounding spaces. */
  static List<String> listValues(List<TextRecord> records, int columnIndex) {
    return records.stream()
        .map(record -> Objects.requireNonNullElse(record.findField(columnIndex), "").strip())
        .filter(value -> !value.isEmpty())
        .toList();
  }
}

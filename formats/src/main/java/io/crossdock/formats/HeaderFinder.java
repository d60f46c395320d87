package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.TextFormat.Header;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Set;

/**
 * Tells title rows from a header that names only some columns. Mistaking such a header for a title
 * would drop a row of data, so rows are skipped only if the file shows that a later one is the
 * header.
 */
final class HeaderFinder {
  private static final int MAX_TITLE_RECORDS = 10;
  private static final int MAX_TITLE_VALUES = 2;

  static final TextRecord BLANK_HEADER = new TextRecord(1, List.of());

  private HeaderFinder() {}

  /**
   * Returns the header. With {@code header true}, lines are skipped only if line 1 cannot be it.
   *
   * @param records the records that are not blank; at least one
   * @param columns empty if the columns are to be inferred
   */
  static TextRecord findHeader(
      TextInput input,
      TextFormat format,
      List<TextRecord> records,
      int columnCount,
      List<TableColumn> columns,
      boolean isValidInPostgres) {
    List<String> names = TextRecord.listNames(columns);
    int index = findHeaderIndex(input, format, records, columnCount, names);
    TextRecord header = records.get(index);
    if (header.line() == 1) {
      return header;
    }
    boolean hasNames = header.getNames().equals(names);
    boolean isAmbiguous = index > 0 && columnCount == 1 && countIndications(records, index, 1) == 0;
    if (format.header() == Header.TRUE) {
      boolean isData = header.hasDataValue() && !hasExpectedName(header, names);
      if (isData && isValidInPostgres) {
        return BLANK_HEADER;
      }
      boolean isFirstLineEmpty = input.getSample().lines().findFirst().orElseThrow().isEmpty();
      isAmbiguous |= isValidInPostgres || (isData && (columnCount == 1 || !isFirstLineEmpty));
    }
    if (isAmbiguous && format.header() != Header.MATCH) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          1,
          "the row can be the header, or a title above the header in line %d; name the columns in line 1, or %s"
              .formatted(
                  header.line(),
                  hasNames
                      ? "set the option header to 'match' to skip the title"
                      : "remove the title"));
    } else if (index > 0) {
      new TitleRows(records, index, columnCount, columns).checkTitles(input);
    }
    return header;
  }

  private static int findHeaderIndex(
      TextInput input,
      TextFormat format,
      List<TextRecord> records,
      int columnCount,
      List<String> names) {
    int candidate = -1;
    for (int index = 0; index < Math.min(records.size(), MAX_TITLE_RECORDS + 1); index++) {
      TextRecord record = records.get(index);
      boolean isTooWideForTitle = record.countValues() > MAX_TITLE_VALUES;
      if (Set.copyOf(record.getNames()).equals(Set.copyOf(names))) {
        return index;
      } else if (candidate < 0
          && (isTooWideForTitle
              || (record.countValues() == columnCount && record.hasColumnCount(columnCount)))) {
        candidate = index;
      }
      if (isTooWideForTitle) {
        break;
      }
    }
    if (candidate <= 0
        || records.get(candidate).hasDataValue()
        || hasExpectedName(records.getFirst(), names)) {
      return 0;
    }
    List<TextRecord> titles = records.subList(0, candidate);
    int requiredIndicationCount =
        titles.stream()
                .anyMatch(title -> title.hasSeveralNames() || isIndexHeader(title, columnCount))
            ? 2
            : 1;
    int indicationCount = countIndications(records, candidate, columnCount);
    if (indicationCount >= requiredIndicationCount
        && titles.stream().noneMatch(title -> hasExpectedName(title, names))) {
      return candidate;
    } else if (format.header() != Header.AUTO
        && indicationCount == 0
        && records.getFirst().hasSeveralNames()) {
      return 0;
    }
    throw input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        records.getFirst().line(),
        "the row can be an incomplete header, or a title above the header in line %d; name all %d columns, or remove the title"
            .formatted(records.get(candidate).line(), columnCount));
  }

  private static boolean hasExpectedName(TextRecord record, List<String> names) {
    return record.getNames().stream().anyMatch(names::contains);
  }

  /** pandas and R name every column but the first, which is the row index. */
  private static boolean isIndexHeader(TextRecord record, int columnCount) {
    return TextRecord.isBlank(record.findField(0)) && record.countValues() == columnCount - 1;
  }

  /**
   * Counts what indicates that the record at {@code index}, which has only text, is not data: each
   * column without text below it, a blank row above it, and Excel's line that declares the
   * delimiter.
   */
  private static int countIndications(List<TextRecord> records, int index, int columnCount) {
    List<TextRecord> rows = records.subList(index + 1, records.size());
    int count =
        records.get(index).line() > records.get(index - 1).line() + 1
                || records.getFirst().getNames().getFirst().startsWith("sep=")
            ? 1
            : 0;
    for (int column = 0; column < columnCount; column++) {
      if (HeaderDetector.hasOnlyTypedValues(TextRecord.listValues(rows, column))) {
        count++;
      }
    }
    return count;
  }
}

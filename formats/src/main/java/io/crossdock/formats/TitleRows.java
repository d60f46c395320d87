package io.crossdock.formats;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The records above a header. They are skipped as a title only if none can be data, such as the
 * rows of another file that was concatenated with this one.
 */
final class TitleRows {
  private final List<TextRecord> titles;
  private final TextRecord header;
  private final List<DataType> types;

  /**
   * @param records the records that are not blank
   * @param columns empty if the columns are to be inferred
   */
  TitleRows(List<TextRecord> records, int headerIndex, int columnCount, List<TableColumn> columns) {
    titles = records.subList(0, headerIndex);
    header = records.get(headerIndex);
    List<TextRecord> rows = records.subList(headerIndex + 1, records.size());
    types =
        IntStream.range(0, columnCount)
            .mapToObj(i ->
                columns.isEmpty()
                    ? ColumnInference.inferColumnType(TextRecord.listValues(rows, i))
                    : columns.get(i).type())
            .toList();
  }

  /** Throws 22P04 for the first title that can be data. */
  void checkTitles(TextInput input) {
    for (int index = 0; index < titles.size(); index++) {
      if (canBeData(index)) {
        throw input.createError(
            SqlState.BAD_COPY_FILE_FORMAT,
            titles.get(index).line(),
            "the row can be data, or a title above the header in line %d; remove the title, or read concatenated files separately"
                .formatted(header.line()));
      }
    }
  }

  private boolean canBeData(int index) {
    TextRecord title = titles.get(index);
    List<TextRecord> earlierTitles = titles.subList(0, index);
    if (earlierTitles.stream().anyMatch(earlier -> earlier.sharesName(header.getNames()))) {
      return true;
    }
    List<Integer> valueIndexes =
        IntStream.range(0, types.size())
            .filter(i -> !TextRecord.isBlank(title.findField(i)))
            .boxed()
            .toList();
    boolean hasValidValues =
        valueIndexes.stream()
            .allMatch(i -> isValidValue(Objects.requireNonNull(title.findField(i)), types.get(i)));
    if (hasValidValues && valueIndexes.stream().anyMatch(i -> !isText(types.get(i)))) {
      return true;
    } else if (types.size() == 1) {
      return hasValidValues && index > 0;
    }
    // Pairs such as "Depot:,Kiel" are a title if a blank row separates them from a wider table.
    boolean isSeparated = types.size() > 2 && header.line() > titles.getLast().line() + 1;
    return title.countValues() > 1
        && !isSeparated
        && (hasValidValues || earlierTitles.stream().anyMatch(TextRecord::hasSeveralNames));
  }

  private static boolean isText(DataType type) {
    return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.UNKNOWN;
  }

  static boolean isValidValue(String field, DataType type) {
    return isText(type)
        || PostgresReading.isValidValue(field, type)
        || (type.isNumber() && ValueFormat.isNumber(field.strip()))
        || (DateFormat.isDateType(type) && ValueFormat.isDate(field.strip()));
  }
}

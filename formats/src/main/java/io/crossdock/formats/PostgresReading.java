package io.crossdock.formats;

import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.ValueText;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether PostgreSQL, which detects nothing, would load rows from a file. A detected layout
 * that gives other rows for such a file is ambiguous.
 */
final class PostgresReading {
  private PostgresReading() {}

  /** Examines only the first records, so false is certain and true is not. */
  static boolean isValid(TextInput input, TextFormat format, List<TableColumn> columns)
      throws IOException {
    if (!format.isCopy()) {
      return false;
    }
    List<TextRecord> rows =
        RecordParser.parseSample(
                input.getSample(),
                format,
                format.getDelimiterOrDefault(),
                false,
                FileLayout.LAYOUT_RECORD_COUNT)
            .stream()
            .skip(format.header() == TextFormat.Header.FALSE ? 0 : 1)
            .toList();
    // The first row can be longer than the sample.
    return (!rows.isEmpty() || !input.isSampleComplete())
        && rows.stream()
            .allMatch(row ->
                row.fields().size() == columns.size()
                    && IntStream.range(0, columns.size())
                        .allMatch(i -> isValidValue(row.findField(i), columns.get(i).type())));
  }

  static boolean isValidValue(@Nullable String field, DataType type) {
    try {
      if (field != null) {
        ValueText.parse(type, field, ZoneOffset.UTC);
      }
      return true;
    } catch (QueryException failure) {
      return failure.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED;
    }
  }
}

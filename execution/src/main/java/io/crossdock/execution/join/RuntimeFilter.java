package io.crossdock.execution.join;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a finished join build, as a filter on a column of the probe side. It never rejects a
 * row that has a match, and rejects NULL. Applying it is optional, so a scan should stop using one
 * that rejects few rows. Immutable and thread-safe.
 */
public record RuntimeFilter(Column column, KeySummary keys) {
  /**
   * Returns a range or {@code IN} predicate on the column that every key satisfies, for pruning by
   * statistics.
   */
  public Expression getPruningPredicate() {
    return keys.createPredicate(column);
  }

  /**
   * Writes those of the first {@code count} of {@code rows} that may match to {@code selectedRows},
   * which can be the same array, and returns their count.
   *
   * @param rows row indexes of {@code vector}, or null for the rows from 0
   */
  public int selectRows(ColumnVector vector, int @Nullable [] rows, int count, int[] selectedRows) {
    return keys.selectRows(vector, rows, count, selectedRows);
  }
}

package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies a predicate to as many rows at a time as its intermediate results permit. */
final class BoundedFilter implements RowFilter {
  private final AdaptiveRowLimit rowLimit;
  private RowFilter filter;
  private int selectedCount;

  BoundedFilter(Supplier<RowFilter> compiler) {
    filter = compiler.get();
    rowLimit = new AdaptiveRowLimit(() -> filter = compiler.get());
  }

  @Override
  public int selectRows(RowBatch batch, int @Nullable [] rows, int count, int[] output) {
    // An aborted evaluation may have overwritten output.
    int[] inputRows = rows == output ? Arrays.copyOf(output, count) : rows;
    int offset =
        rowLimit.evaluatePrefix(
            count, length -> selectedCount = filter.selectRows(batch, inputRows, length, output));
    int[] allRows = Selections.getRowsOrIdentity(inputRows, count);
    while (offset < count) {
      int start = offset;
      offset +=
          rowLimit.evaluatePrefix(
              count - start,
              length ->
                  appendMatches(batch, Arrays.copyOfRange(allRows, start, start + length), output));
    }
    return selectedCount;
  }

  private void appendMatches(RowBatch batch, int[] rows, int[] output) {
    int matchCount = filter.selectRows(batch, rows, rows.length, rows);
    System.arraycopy(rows, 0, output, selectedCount, matchCount);
    selectedCount += matchCount;
  }
}

package io.crossdock.execution.expression;

import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.BatchBudget;
import java.util.Collections;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the result of a deterministic expression of one column for each entry of that column's
 * current dictionary.
 *
 * @param <T> the per-entry results
 */
final class DictionaryCache<T> {
  private static final int MAX_ENTRY_COUNT = 1 << 17;

  /** The results may take this multiple of the size of a batch and the largest entry. */
  private static final int MAX_GROWTH_FACTOR = 6;

  private final int columnIndex;
  private final Function<RowBatch, T> computation;
  private @Nullable FlatVector dictionary;
  private @Nullable T results;
  private long seenRowCount;
  private boolean hasFailed;

  DictionaryCache(int columnIndex, Function<RowBatch, T> computation) {
    this.columnIndex = columnIndex;
    this.computation = computation;
  }

  /**
   * Returns the results, or null if the rows must be evaluated directly. A dictionary is evaluated
   * once half as many rows as it has entries were seen, which bounds the wasted work.
   */
  @Nullable T findResults(RowBatch batch, int count) {
    if (!(batch.getColumn(columnIndex) instanceof DictionaryVector column)) {
      return null;
    }
    FlatVector entries = column.getBase();
    if (entries != dictionary) {
      dictionary = entries;
      results = null;
      seenRowCount = 0;
      hasFailed = false;
    }
    seenRowCount += count;
    if (results == null
        && !hasFailed
        && entries.getSize() <= Math.min(2 * seenRowCount, MAX_ENTRY_COUNT)) {
      try {
        RowBatch input =
            new RowBatch(Collections.nCopies(columnIndex + 1, entries), entries.getSize());
        hasFailed =
            !BatchBudget.tryRun(
                MAX_GROWTH_FACTOR * (RowBatch.MAX_BYTES + column.getMaxRowBytes()),
                () -> results = computation.apply(input));
      } catch (QueryException _) {
        // The failing entry may belong to no selected row.
        hasFailed = true;
      }
    }
    return results;
  }

  int[] getIndexes(RowBatch batch) {
    return ((DictionaryVector) batch.getColumn(columnIndex)).getIndexes();
  }
}

package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** Tests a predicate of one column once per dictionary entry. */
final class DictionaryFilter implements RowFilter {
  /** Entry {@code i} of {@code flags} is 1 if that dictionary entry passes. */
  private record Matches(byte[] flags, int count, int firstEntry) {}

  private final RowFilter filter;
  private final DictionaryCache<Matches> cache;

  DictionaryFilter(int columnIndex, RowFilter filter) {
    this.filter = filter;
    cache = new DictionaryCache<>(columnIndex, entries -> findMatches(filter, entries));
  }

  @Override
  public int selectRows(RowBatch batch, int @Nullable [] rows, int count, int[] output) {
    Matches matches = cache.findResults(batch, count);
    if (matches == null) {
      return filter.selectRows(batch, rows, count, output);
    }
    if (matches.count() == 0) {
      return 0;
    }
    int[] indexes = cache.getIndexes(batch);
    int[] selection = Selections.getRowsOrIdentity(rows, count);
    if (rows == null && matches.count() == 1) {
      return RangeKernels.selectInts(
          indexes, matches.firstEntry(), matches.firstEntry(), selection, count, output);
    }
    byte[] flags = matches.flags();
    int outputCount = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      output[outputCount] = row;
      outputCount += flags[indexes[row]];
    }
    return outputCount;
  }

  private static Matches findMatches(RowFilter filter, RowBatch entries) {
    int[] selected = new int[entries.rowCount()];
    int count = filter.selectRows(entries, selected);
    byte[] flags = new byte[entries.rowCount()];
    for (int i = 0; i < count; i++) {
      flags[selected[i]] = 1;
    }
    return new Matches(flags, count, count == 0 ? -1 : selected[0]);
  }
}

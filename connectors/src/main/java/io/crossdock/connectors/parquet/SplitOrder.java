package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Section;
import io.crossdock.execution.operator.TopNBound;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders the splits below a top-N by the statistics of its first key, so that the first ones give a
 * bound that excludes most others.
 */
record SplitOrder(FilterStep boundStep, SortKey key) {
  /** Returns null unless one of {@code steps} is a top-N bound. */
  static @Nullable SplitOrder findOrder(List<FilterStep> steps) {
    for (FilterStep step : steps) {
      TopNBound bound = step.findBound();
      if (bound != null) {
        return new SplitOrder(step, bound.getKey());
      }
    }
    return null;
  }

  /**
   * Returns the key's minimum in an ascending order, and otherwise its maximum; NULL if unknown.
   */
  ScalarValue findBestValue(ScanFile file, Section section) {
    ColumnBounds bounds = ColumnBounds.ONLY_NULLS;
    for (RowGroupMetadata rowGroup : file.listRowGroups(section)) {
      bounds =
          bounds.merge(
              key.column().type(), file.getChunkBounds(rowGroup, boundStep.columnIndexes[0]));
    }
    return key.isAscending() ? bounds.min() : bounds.max();
  }

  <T> List<T> sortSplits(Collection<T> splits, Function<T, ScalarValue> bestValues) {
    return splits.stream()
        .map(split -> Map.entry(split, bestValues.apply(split)))
        .sorted(Map.Entry.comparingByValue(this::compareValues))
        .map(Map.Entry::getKey)
        .toList();
  }

  private int compareValues(ScalarValue first, ScalarValue second) {
    if (first.isNull() || second.isNull()) {
      return Boolean.compare(first.isNull(), second.isNull());
    }
    return key.isAscending()
        ? ValueOrder.compareValues(key.column().type(), first, second)
        : ValueOrder.compareValues(key.column().type(), second, first);
  }

  /** Returns false if the bound has come to exclude a row group since it was planned. */
  boolean mayPassBound(RowGroupPlan plan) {
    boundStep.updateBound();
    return boundStep.evaluateBounds(index -> plan.file.getChunkBounds(plan.rowGroup, index))
        != StatisticsFilter.Match.NONE;
  }
}

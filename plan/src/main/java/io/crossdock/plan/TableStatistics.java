package io.crossdock.plan;

import io.crossdock.vector.ScalarValue;
import java.util.Map;

/**
 * Estimates for the optimizer. No result depends on their accuracy.
 *
 * @param columns by column name; a column can be absent
 */
public record TableStatistics(long rowCount, Map<String, ColumnStatistics> columns) {
  /**
   * Estimates for one column.
   *
   * @param distinctCount 0 if unknown
   * @param minimum NULL if unknown
   * @param maximum NULL if unknown
   */
  public record ColumnStatistics(
      long distinctCount, long nullCount, ScalarValue minimum, ScalarValue maximum) {}
}

package io.crossdock.sql.stream;

import io.crossdock.plan.stream.StreamPlan;
import java.util.List;

/**
 * A materialized view whose changes a query can read.
 *
 * @param retractsOnlyAtFalls see {@link StreamPlan}
 */
public record ViewInput(
    String outputId, List<String> columnNames, boolean isAppendOnly, boolean retractsOnlyAtFalls) {
  public static ViewInput ofPlan(String outputId, List<String> columnNames, StreamPlan plan) {
    return new ViewInput(outputId, columnNames, plan.isAppendOnly(), plan.retractsOnlyAtFalls());
  }
}

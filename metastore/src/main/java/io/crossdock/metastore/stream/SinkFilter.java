package io.crossdock.metastore.stream;

import io.crossdock.plan.Expression;
import io.crossdock.plan.stream.StreamPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes which events of its inputs a sink writes.
 *
 * @param fingerprint see {@link SinkFilters#computeFingerprint}
 * @param condition see {@link SinkConditions}; null if an earlier release stored only the
 *     fingerprint, which then decides alone
 */
public record SinkFilter(String fingerprint, @Nullable Expression condition) {
  public static SinkFilter ofPlan(StreamPlan plan) {
    return new SinkFilter(
        SinkFilters.computeFingerprint(plan), SinkConditions.computeCondition(plan));
  }

  /** Returns false only if no event passes both filters. */
  public boolean canOverlap(SinkFilter other) {
    return SinkFilters.canOverlap(fingerprint, other.fingerprint)
        || (condition != null
            && other.condition != null
            && ValueRanges.isSatisfiable(new Expression.And(List.of(condition, other.condition))));
  }
}

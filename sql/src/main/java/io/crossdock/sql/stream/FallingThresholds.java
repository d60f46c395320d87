package io.crossdock.sql.stream;

import io.crossdock.execution.state.ClockThreshold;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Decides which time filters follow a threshold that falls. A filter that only appends must then
 * revise its rows. See journal/bugs/view-ignored-falling-threshold.md.
 */
final class FallingThresholds {
  private static final Duration CALENDAR_PERIOD = Duration.ofDays(400);

  private final StreamTarget target;
  private final EvaluationContext context;
  private final boolean revisesAppendingFilters;
  private boolean hasAppendingFilter;

  private FallingThresholds(
      StreamTarget target, EvaluationContext context, boolean revisesAppendingFilters) {
    this.target = target;
    this.context = context;
    this.revisesAppendingFilters = revisesAppendingFilters;
  }

  /**
   * Returns the plan that follows the most falls. A result that only appends stays so, because
   * sinks depend on that, and a lookup stays a lookup.
   */
  static StreamPlan selectPlan(
      StreamTarget target,
      EvaluationContext context,
      Function<FallingThresholds, StreamPlan> planner) {
    FallingThresholds thresholds = new FallingThresholds(target, context, false);
    StreamPlan plan = planner.apply(thresholds);
    if (!thresholds.hasAppendingFilter || plan.isAppendOnly()) {
      return plan;
    }
    try {
      StreamPlan revising = planner.apply(new FallingThresholds(target, context, true));
      return revising.getTableScans().size() == plan.getTableScans().size() ? revising : plan;
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw e;
      }
      return plan;
    }
  }

  boolean followsFalls(ClockConditions.Condition condition, boolean isInputWeighted) {
    if (!target.followsFalls()
        || new ClockThreshold(condition.threshold(), context)
                .findLowestFall(
                    TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()), CALENDAR_PERIOD)
            == Long.MAX_VALUE) {
      return false;
    }
    boolean isAppending = !isInputWeighted && condition.operator().matchesOrder(-1);
    hasAppendingFilter |= isAppending;
    return !isAppending || revisesAppendingFilters;
  }
}

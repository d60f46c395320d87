package io.crossdock.sql.stream;

import io.crossdock.execution.state.ClockThreshold;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which time filters follow a threshold that falls. A filter that only appends must then
 * revise its rows. See journal/bugs/view-ignored-falling-threshold.md.
 */
final class FallingThresholds {
  /** It includes a leap day. */
  private static final Duration CALENDAR_PERIOD = Duration.ofDays(4 * 366);

  private final StreamTarget target;
  private final EvaluationContext context;
  private final boolean revisesAppendingFilters;
  private final Map<Expression, Boolean> canFallByThreshold = new HashMap<>();
  private boolean hasAppendingFilter;

  private FallingThresholds(
      StreamTarget target, EvaluationContext context, boolean revisesAppendingFilters) {
    this.target = target;
    this.context = context;
    this.revisesAppendingFilters = revisesAppendingFilters;
  }

  /** Returns the decisions by which a filter or view that appends between falls always does. */
  static FallingThresholds keepAppending(StreamTarget target, EvaluationContext context) {
    return new FallingThresholds(target, context, false);
  }

  /** Returns the plan that follows the most falls. A lookup stays a lookup. */
  static StreamPlan selectPlan(
      StreamTarget target,
      EvaluationContext context,
      Function<FallingThresholds, StreamPlan> planner) {
    FallingThresholds thresholds = keepAppending(target, context);
    StreamPlan plan = planner.apply(thresholds);
    if (!thresholds.hasAppendingFilter) {
      return plan;
    }
    try {
      StreamPlan revising = planner.apply(new FallingThresholds(target, context, true));
      return revising.getTableScans().size() == plan.getTableScans().size()
          ? new StreamPlan(
              revising.stages(), context, plan.isAppendOnly() && !revising.isAppendOnly())
          : plan;
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw e;
      }
      return plan;
    }
  }

  boolean followsFalls(ClockConditions.Condition condition, boolean isInputWeighted) {
    if (!target.followsFalls() || !canFall(condition.threshold())) {
      return false;
    }
    boolean isAppending = !isInputWeighted && condition.operator().matchesOrder(-1);
    hasAppendingFilter |= isAppending;
    return !isAppending || revisesAppendingFilters;
  }

  /** Returns true if a row that passes {@code predicate} can be retracted at a later time. */
  boolean retractsRows(@Nullable Expression predicate) {
    return Expressions.splitConjuncts(predicate).stream()
        .map(ClockConditions::findCondition)
        .anyMatch(condition ->
            condition != null
                && (!condition.operator().matchesOrder(-1)
                    || (revisesAppendingFilters && canFall(condition.threshold()))));
  }

  /** Returns false if {@code view} has no retractions, or if the plan must omit them. */
  boolean readsRetractions(ViewInput view) {
    if (!view.retractsOnlyAtFalls()) {
      return !view.isAppendOnly();
    }
    hasAppendingFilter |= target.followsFalls();
    return revisesAppendingFilters;
  }

  private boolean canFall(Expression threshold) {
    long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    return canFallByThreshold.computeIfAbsent(
        threshold,
        _ ->
            !new ClockThreshold(threshold, context)
                .listFalls(nowMicros, CALENDAR_PERIOD)
                .isEmpty());
  }
}

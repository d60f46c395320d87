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

  /** Returns the plan that follows all falls. Throws 0A000 if none does and keeps its lookups. */
  static StreamPlan selectPlan(
      StreamTarget target,
      EvaluationContext context,
      Function<FallingThresholds, StreamPlan> planner) {
    FallingThresholds thresholds = keepAppending(target, context);
    StreamPlan plan = planner.apply(thresholds);
    if (!thresholds.hasAppendingFilter) {
      return plan;
    }
    StreamPlan revising;
    try {
      revising = planner.apply(new FallingThresholds(target, context, true));
    } catch (QueryException e) {
      throw e.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
          ? createUnsupported("with an operator or option that needs its rows to be final")
          : e;
    }
    if (revising.getTableScans().size() != plan.getTableScans().size()) {
      throw createUnsupported("before the lookup of a table");
    }
    return new StreamPlan(
        revising.stages(), context, plan.isAppendOnly() && !revising.isAppendOnly());
  }

  private static QueryException createUnsupported(String usage) {
    return QueryException.createUnsupported(
        "a condition, also of an input view, on an expression of now() that can fall (local time, days in a zone with summer time, months or years) %s; use one that only rises, such as now() - INTERVAL '24 hours'"
            .formatted(usage));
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
    return canFallByThreshold.computeIfAbsent(threshold, _ -> canFall(threshold, context));
  }

  static boolean canFall(Expression threshold, EvaluationContext context) {
    long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    return !new ClockThreshold(threshold, context).listFalls(nowMicros, CALENDAR_PERIOD).isEmpty();
  }
}

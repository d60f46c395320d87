package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a large scan on one side of an equality join to the key range of the files that the
 * other side reads. A filter on time thereby reaches the other table through an id that grows with
 * time, before any row is shuffled. The range is a constant, so the plan is valid only for the
 * table versions that it names.
 */
public record JoinRangeInference(ScanPlanner scanPlanner, CardinalityEstimator estimator) {
  private static final double MIN_ROW_COUNT = 2e6;
  private static final double MAX_SELECTIVITY = 0.7;

  private static final Set<JoinType> DROPS_UNMATCHED_LEFT_ROWS =
      Set.of(JoinType.INNER, JoinType.RIGHT, JoinType.SEMI);
  private static final Set<JoinType> DROPS_UNMATCHED_RIGHT_ROWS =
      Set.of(JoinType.INNER, JoinType.LEFT, JoinType.SEMI, JoinType.ANTI);

  /** Inclusive bounds. */
  private record KeyRange(long minimum, long maximum) {}

  public PlanNode rewritePlan(PlanNode node) {
    PlanNode result = Plans.mapChangedInputs(node, this::rewritePlan);
    if (!(result instanceof Join join)) {
      return result;
    }
    for (Expression conjunct : Plans.getConjuncts(join)) {
      if (conjunct instanceof Comparison(ComparisonOperator operator, Column first, Column second)
          && operator == ComparisonOperator.EQUAL
          && first.type().equals(second.type())) {
        join = restrictKey(restrictKey(join, first, second), second, first);
      }
    }
    return join;
  }

  private Join restrictKey(Join join, Column key, Column otherKey) {
    TableScan scan = findRestrictableScan(join, key);
    TableScan otherScan = findScanInInputs(join, otherKey);
    if (scan == null || otherScan == null || estimator.getRowCount(scan) < MIN_ROW_COUNT) {
      return join;
    }
    KeyRange range = findRange(otherScan, otherKey);
    if (range == null || estimateSelectivity(scan, key, range) > MAX_SELECTIVITY) {
      return join;
    }
    estimator.putKnownRange(otherKey, range.minimum(), range.maximum());
    List<Expression> bounds =
        List.of(
            new Comparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                key,
                Literal.ofLong(key.type(), range.minimum())),
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                key,
                Literal.ofLong(key.type(), range.maximum())));
    return (Join)
        replaceScan(
            join,
            new TableScan(
                scan.scanId(),
                scan.source(),
                scan.columns(),
                Expressions.combineConjuncts(
                    Plans.concatenate(Expressions.splitConjuncts(scan.filter()), bounds)),
                scan.outputs(),
                scan.isReplicated()));
  }

  /** Returns the scan of {@code key} if its rows without a match have no effect on {@code join}. */
  static @Nullable TableScan findRestrictableScan(Join join, Column key) {
    boolean isLeft = join.left().getOutputColumns().contains(key);
    return (isLeft ? DROPS_UNMATCHED_LEFT_ROWS : DROPS_UNMATCHED_RIGHT_ROWS).contains(join.type())
        ? findScanInInputs(join, key)
        : null;
  }

  private double estimateSelectivity(TableScan scan, Column key, KeyRange range) {
    ColumnEstimate column = estimator.getEstimate(scan).getColumn(key);
    if (Double.isFinite(column.maximum() - column.minimum())) {
      return computeOverlap(column.minimum(), column.maximum(), range);
    }
    KeyRange ownRange = findRange(scan, key);
    return ownRange == null
        ? 1
        : computeOverlap((double) ownRange.minimum(), (double) ownRange.maximum(), range);
  }

  /** Returns the fraction of the values from {@code minimum} to {@code maximum} in the range. */
  private static double computeOverlap(double minimum, double maximum, KeyRange range) {
    return (Math.min(maximum, (double) range.maximum())
            - Math.max(minimum, (double) range.minimum())
            + 1)
        / (maximum - minimum + 1);
  }

  private @Nullable KeyRange findRange(TableScan scan, Column key) {
    List<KeyBounds> files = scanPlanner.listKeyBounds(scan, key);
    return files.isEmpty()
        ? null
        : new KeyRange(
            files.stream().mapToLong(KeyBounds::minimum).min().orElseThrow(),
            files.stream().mapToLong(KeyBounds::maximum).max().orElseThrow());
  }

  /**
   * Returns the scan that supplies all values of {@code key}, if a filter on them can move from
   * {@code node} down to it.
   */
  private static @Nullable TableScan findScan(PlanNode node, Column key) {
    if (node instanceof TableScan scan) {
      return scan.outputs().contains(key) ? scan : null;
    }
    boolean passesFilter =
        switch (node) {
          case PlanNode.Filter _ -> true;
          case PlanNode.Project project -> key.equals(Plans.getDefinitions(project).get(key));
          case PlanNode.Aggregate aggregate -> aggregate.groupKeys().contains(key);
          case PlanNode.Window window -> window.partitionKeys().contains(key);
          case Join join ->
              join.type() == JoinType.INNER
                  || (DROPS_UNMATCHED_RIGHT_ROWS.contains(join.type())
                      && join.left().getOutputColumns().contains(key));
          default -> false;
        };
    return passesFilter ? findScanInInputs(node, key) : null;
  }

  private static @Nullable TableScan findScanInInputs(PlanNode node, Column key) {
    for (PlanNode input : node.getInputs()) {
      if (input.getOutputColumns().contains(key)) {
        return findScan(input, key);
      }
    }
    return null;
  }

  private static PlanNode replaceScan(PlanNode node, TableScan replacement) {
    return node instanceof TableScan scan && scan.scanId() == replacement.scanId()
        ? replacement
        : Plans.mapChangedInputs(node, input -> replaceScan(input, replacement));
  }
}

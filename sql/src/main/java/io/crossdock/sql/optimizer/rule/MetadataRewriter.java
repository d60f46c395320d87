package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spares a scan of many files those that a table's metadata makes unnecessary. {@code count(*)}
 * becomes a constant. A top-N, {@code min} or {@code max} gets a filter that enough rows are known
 * to pass, and that excludes the other files by their bounds. See journal/shared-split-blocks.md.
 */
public final class MetadataRewriter {
  /** Counting fewer rows by a scan adds little to the fixed cost of a query. */
  private static final long MIN_COUNTED_ROW_COUNT = 1 << 22;

  private final ScanPlanner scanPlanner;

  public MetadataRewriter(ScanPlanner scanPlanner) {
    this.scanPlanner = scanPlanner;
  }

  /** A write is unchanged, because its conflicts are found by the files that it reads. */
  public PlanNode rewritePlan(PlanNode plan) {
    return plan.findNodes(PlanNode.TableWrite.class).isEmpty() ? rewriteNode(plan) : plan;
  }

  private PlanNode rewriteNode(PlanNode original) {
    return switch (Plans.mapChangedInputs(original, this::rewriteNode)) {
      case TopN topN when !topN.keys().isEmpty() -> rewriteTopN(topN);
      case Aggregate aggregate
          when aggregate.groupKeys().isEmpty()
              && !aggregate.calls().isEmpty()
              && aggregate.step() == PlanNode.AggregateStep.SINGLE ->
          rewriteAggregate(aggregate);
      case PlanNode other -> other;
    };
  }

  /**
   * Returns the scan that has the rows of {@code node}, if it reads many files or, with {@code
   * isOnlyCounted}, a table of many rows.
   */
  private @Nullable TableScan findLargeScan(PlanNode node, boolean isOnlyCounted) {
    return switch (node) {
      case Project project -> findLargeScan(project.input(), isOnlyCounted);
      case TableScan scan
          when scanPlanner.readsManyFiles(scan) || (isOnlyCounted && hasManyRows(scan)) ->
          scan;
      default -> null;
    };
  }

  private boolean hasManyRows(TableScan scan) {
    return scan.source() instanceof ScanSource.IcebergTable
        && scanPlanner.getStatistics(scan.source()).rowCount() >= MIN_COUNTED_ROW_COUNT;
  }

  private PlanNode rewriteTopN(TopN topN) {
    TableScan scan = findLargeScan(topN.input(), false);
    SortKey key = topN.keys().getFirst();
    Expression condition =
        scan == null ? null : findCondition(topN.input(), scan, key, topN.count());
    return condition == null
        ? topN
        : new TopN(addCondition(topN.input(), condition), topN.keys(), topN.count());
  }

  private PlanNode rewriteAggregate(Aggregate aggregate) {
    TableScan scan =
        findLargeScan(
            aggregate.input(), aggregate.calls().stream().allMatch(MetadataRewriter::isRowCount));
    if (scan == null || aggregate.calls().stream().anyMatch(call -> call.filter() != null)) {
      return aggregate;
    }
    List<Assignment> outputs = new ArrayList<>();
    List<AggregateCall> extremes = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      if (isRowCount(call)) {
        OptionalLong rowCount = scanPlanner.findRowCount(scan);
        if (rowCount.isEmpty()) {
          return aggregate;
        }
        outputs.add(
            new Assignment(
                call.output(),
                Expression.Literal.ofLong(call.output().type(), rowCount.getAsLong())));
        continue;
      }
      Expression condition =
          Set.of("min", "max").contains(call.name())
                  && call.arguments().getFirst() instanceof Column column
              ? findCondition(
                  aggregate.input(), scan, new SortKey(column, call.name().equals("min"), false), 1)
              : null;
      if (condition == null) {
        return aggregate;
      }
      conditions.add(condition);
      extremes.add(call);
      outputs.add(new Assignment(call.output(), call.output()));
    }
    if (extremes.isEmpty()) {
      return new Project(new PlanNode.Values(List.of(), List.of(List.of())), outputs);
    }
    PlanNode input =
        addCondition(
            aggregate.input(),
            conditions.size() == 1 ? conditions.getFirst() : new Expression.Or(conditions));
    return new Project(new Aggregate(input, List.of(), extremes, aggregate.step()), outputs);
  }

  private static boolean isRowCount(AggregateCall call) {
    return call.name().equals("count") && call.arguments().isEmpty();
  }

  /**
   * Returns a condition on {@code scan} that the first {@code rowCount} rows of {@code node} pass.
   */
  private @Nullable Expression findCondition(
      PlanNode node, TableScan scan, SortKey key, long rowCount) {
    if (node instanceof Project project) {
      return Plans.getDefinitions(project).get(key.column()) instanceof Column source
          ? findCondition(
              project.input(),
              scan,
              new SortKey(source, key.isAscending(), key.nullsFirst()),
              rowCount)
          : null;
    }
    OptionalLong threshold = scanPlanner.findThreshold(scan, key, rowCount);
    if (threshold.isEmpty()) {
      return null;
    }
    Expression comparison =
        new Expression.Comparison(
            key.isAscending()
                ? ComparisonOperator.LESS_OR_EQUAL
                : ComparisonOperator.GREATER_OR_EQUAL,
            key.column(),
            Expression.Literal.ofLong(key.column().type(), threshold.getAsLong()));
    return key.nullsFirst()
        ? new Expression.Or(List.of(comparison, new Expression.IsNull(key.column())))
        : comparison;
  }

  private static PlanNode addCondition(PlanNode node, Expression condition) {
    if (!(node instanceof TableScan scan)) {
      return node.mapInputs(input -> addCondition(input, condition));
    }
    Expression filter =
        Expressions.combineConjuncts(
            Plans.concatenate(Expressions.splitConjuncts(scan.filter()), List.of(condition)));
    return new TableScan(
        scan.scanId(), scan.source(), scan.columns(), filter, scan.outputs(), scan.isReplicated());
  }
}

package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a large scan to the values of the small input that it is joined with, such as a scalar
 * subquery or a filtered calendar. A query finds their range before the scan's files are listed.
 * The join stays, and the range is a constant, so retries and other masters repeat nothing.
 */
public final class SubqueryRanges {
  private static final double MIN_ROW_COUNT = 2e6;

  /** The small input is computed twice, which must cost little even if nothing is pruned. */
  private static final double MAX_SCANNED_FRACTION = 0.02;

  /**
   * For a {@code min} or {@code max} of one column, which an incremental load takes of its target.
   */
  private static final double MAX_SCANNED_FRACTION_FOR_EXTREMES = 1.1;

  /** An unfiltered table with more keys is a dimension, which covers all values. */
  private static final double MAX_UNFILTERED_KEY_COUNT = 100;

  private static final int MAX_QUERY_COUNT = 8;

  private final ScanPlanner scanPlanner;
  private final CardinalityEstimator estimator;
  private final IdAllocator idAllocator;
  private final ExpressionSimplifier simplifier;
  private final Function<PlanNode, List<ScalarValue>> evaluator;
  private final Map<Integer, List<Expression>> boundsByScanId = new HashMap<>();
  private final Map<RangeKey, List<ScalarValue>> rangesByKey = new HashMap<>();

  /** The range depends on {@code source} too: an outer join adds NULLs to the same columns. */
  private record RangeKey(PlanNode source, Expression value) {}

  /** {@code evaluator} returns the one row of a logical plan. */
  public SubqueryRanges(
      ScanPlanner scanPlanner,
      IdAllocator idAllocator,
      EvaluationContext context,
      Function<PlanNode, List<ScalarValue>> evaluator) {
    this.scanPlanner = scanPlanner;
    this.idAllocator = idAllocator;
    this.evaluator = evaluator;
    estimator = new CardinalityEstimator(scanPlanner, false);
    simplifier = new ExpressionSimplifier(context);
  }

  /** Returns the logical {@code plan} with further filters, or the same node if there are none. */
  public PlanNode restrictScans(PlanNode plan) {
    if (plan.findNodes(Join.class).isEmpty()
        || plan.findNodes(TableScan.class).stream()
            .noneMatch(scan ->
                scan.source() instanceof ScanSource.IcebergTable
                    && estimator.getSourceRowCount(scan.source()) >= MIN_ROW_COUNT)) {
      return plan;
    }
    visitNode(
        new PredicatePushdown(simplifier)
            .pushPredicates(
                new AliasRemover(idAllocator).removeAliases(simplifier.simplifyPlan(plan))),
        new HashSet<>());
    return boundsByScanId.isEmpty() ? plan : addBounds(plan);
  }

  private void visitNode(PlanNode node, Set<Integer> visitedIds) {
    if (node instanceof PlanNode.Materialize shared && !visitedIds.add(shared.id())) {
      return;
    }
    node.getInputs().forEach(input -> visitNode(input, visitedIds));
    if (node instanceof Join join) {
      for (Expression conjunct : Plans.getConjuncts(join)) {
        if (conjunct
                instanceof
                Expression.Comparison(
                    ComparisonOperator operator,
                    Expression left,
                    Expression right)
            && operator != ComparisonOperator.NOT_EQUAL
            && operator != ComparisonOperator.NOT_DISTINCT
            && left.type().equals(right.type())
            && FunctionRegistry.isDeterministic(conjunct)) {
          restrictOperand(join, left, operator, right);
          restrictOperand(join, right, operator.swapOperands(), left);
        }
      }
    }
  }

  private void restrictOperand(
      Join join, Expression operand, ComparisonOperator operator, Expression value) {
    Set<Column> columns = Expressions.findColumns(operand);
    if (columns.size() != 1 || Expressions.findColumns(value).isEmpty()) {
      return;
    }
    Column key = columns.iterator().next();
    TableScan scan = JoinRangeInference.findRestrictableScan(join, key);
    PlanNode source =
        findSource(
            join.left().getOutputColumns().contains(key) ? join.right() : join.left(), value);
    if (scan == null
        || source == null
        || !(value.type().getPhysicalType() == PhysicalType.INT
            || value.type().getPhysicalType() == PhysicalType.LONG
            || value.type().equals(DataType.TEXT))
        || !isWorthEvaluating(source, scan, operator)
        || !scanPlanner.isClustered(scan, key)) {
      return;
    }
    RangeKey rangeKey = new RangeKey(source, value);
    if (rangesByKey.size() == MAX_QUERY_COUNT && !rangesByKey.containsKey(rangeKey)) {
      return;
    }
    List<ScalarValue> range = rangesByKey.computeIfAbsent(rangeKey, _ -> findRange(source, value));
    if (range.isEmpty()) {
      return;
    }
    List<Expression> bounds = boundsByScanId.computeIfAbsent(scan.scanId(), _ -> new ArrayList<>());
    if (range.getFirst().isNull()) {
      bounds.add(Expression.Literal.ofBoolean(false));
      return;
    }
    if (!operator.matchesOrder(-1)) {
      bounds.addAll(createBounds(operand, ComparisonOperator.GREATER_OR_EQUAL, range.getFirst()));
    }
    if (!operator.matchesOrder(1)) {
      bounds.addAll(createBounds(operand, ComparisonOperator.LESS_OR_EQUAL, range.getLast()));
    }
  }

  /**
   * Returns the smallest part of {@code node} whose rows have all values of {@code value} that can
   * match, or null.
   */
  private static @Nullable PlanNode findSource(PlanNode node, Expression value) {
    if (!Plans.readsOnly(value, node.getOutputColumns())) {
      return null;
    }
    if (node instanceof Join join && join.type() == JoinType.INNER) {
      for (PlanNode input : join.getInputs()) {
        PlanNode source = findSource(input, value);
        if (source != null) {
          return source;
        }
      }
    }
    return node;
  }

  private boolean isWorthEvaluating(PlanNode source, TableScan scan, ComparisonOperator operator) {
    double rowCount = estimator.getRowCount(scan);
    List<TableScan> scans = source.findNodes(TableScan.class);
    // Only a table's snapshot is certain to have the same rows in both queries.
    if (rowCount < MIN_ROW_COUNT
        || !Repeatability.isRepeatable(source)
        || !scans.stream()
            .allMatch(other ->
                other.source() instanceof ScanSource.IcebergTable
                    || other.source() instanceof ScanSource.Series)) {
      return false;
    }
    if (operator == ComparisonOperator.EQUAL
        && source instanceof TableScan dimension
        && dimension.filter() == null
        && estimator.getRowCount(source) > MAX_UNFILTERED_KEY_COUNT) {
      return false;
    }
    boolean isExtreme =
        LogicalNodes.hasOneRow(source)
            && scans.size() == 1
            && source.findNodes(PlanNode.Aggregate.class).stream()
                .allMatch(aggregate ->
                    aggregate.groupKeys().isEmpty()
                        && aggregate.calls().stream()
                            .allMatch(call -> Set.of("min", "max").contains(call.name())));
    return estimator.countScannedRows(source)
        <= rowCount * (isExtreme ? MAX_SCANNED_FRACTION_FOR_EXTREMES : MAX_SCANNED_FRACTION);
  }

  /**
   * Returns the minimum and the maximum, which are NULL without a value, or nothing after an error.
   */
  private List<ScalarValue> findRange(PlanNode source, Expression value) {
    Column column = idAllocator.createColumn("value", value.type());
    try {
      return evaluator.apply(
          LogicalNodes.createAggregate(
              new PlanNode.Project(source, List.of(new PlanNode.Assignment(column, value))),
              List.of(),
              Stream.of("min", "max")
                  .map(name ->
                      AggregateCall.of(
                          idAllocator.createColumn(name, value.type()), name, List.of(column)))
                  .toList()));
    } catch (QueryException e) {
      // The statement reports a data exception or a cardinality violation if it reaches that row.
      if (!e.getSqlState().getCode().startsWith("2")) {
        throw e;
      }
      return List.of();
    }
  }

  /** Returns only comparisons of the column itself, which prune files and cannot fail. */
  private List<Expression> createBounds(
      Expression operand, ComparisonOperator operator, ScalarValue bound) {
    return Expressions.splitConjuncts(
            simplifier.simplifyExpression(
                new Expression.Comparison(
                    operator, operand, new Expression.Literal(operand.type(), bound))))
        .stream()
        .filter(conjunct ->
            conjunct instanceof Expression.Comparison(_, Column _, Expression.Literal _))
        .toList();
  }

  private PlanNode addBounds(PlanNode node) {
    return node instanceof TableScan scan
        ? Plans.addFilter(
            scan,
            boundsByScanId.getOrDefault(scan.scanId(), List.of()).stream()
                .filter(bound -> Plans.readsOnly(bound, scan.outputs()))
                .toList())
        : Plans.mapChangedInputs(node, this::addBounds);
  }
}

package io.crossdock.sql.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Splits a logical plan at its aggregation, and refuses with 0A000 what cannot be maintained
 * incrementally.
 */
public final class StreamPlanner {
  private static final Set<String> CLOCK_FUNCTIONS =
      Set.of(
          "now",
          "current_timestamp",
          "current_date",
          "current_time",
          "localtime",
          "localtimestamp",
          "transaction_timestamp",
          "statement_timestamp",
          "scheduled_time");

  private StreamPlanner() {}

  /**
   * Plans a stream.
   *
   * @param optimizer folds, pushes down and prunes a logical plan, and extracts its join keys
   */
  public static StreamPlan planStream(
      PlanNode query, UnaryOperator<PlanNode> optimizer, EvaluationContext context) {
    checkFunctions(query);
    checkSourceCount(query);
    if (!query.findNodes(PlanNode.Materialize.class).isEmpty()) {
      throw refuse("a second read of rows that depend on LIMIT or on the order of ties");
    }
    PlanNode root = optimizer.apply(query);
    if (!readsSource(root)) {
      throw QueryException.createUnsupported(
          "a streaming query whose result does not depend on its source");
    }
    checkSourceCount(root);
    PlanNode node = root;
    while (node instanceof Filter || node instanceof Project) {
      node = node.getInputs().getFirst();
    }
    if (!(node instanceof Aggregate aggregate)) {
      return StreamPlan.ofChain(planInput(root), null, context);
    }
    aggregate.calls().forEach(StreamPlanner::checkMergeable);
    aggregate.calls().forEach(StreamPlanner::checkDistinctResult);
    WindowSlicer.Result sliced = WindowSlicer.sliceWindows(planInput(aggregate.input()), aggregate);
    PlanNode output =
        replaceNode(root, aggregate, new PlanNode.Values(aggregate.getOutputColumns(), List.of()));
    return StreamPlan.ofChain(
        sliced.input(),
        new AggregationPlan(sliced.window(), sliced.groupKeys(), aggregate.calls(), output),
        context);
  }

  static PlanNode replaceNode(PlanNode root, PlanNode target, PlanNode replacement) {
    return root.equals(target)
        ? replacement
        : root.mapInputs(input -> replaceNode(input, target, replacement));
  }

  /** Returns the equivalent of {@code node} in which the source is on the left of each join. */
  private static PlanNode planInput(PlanNode node) {
    return switch (node) {
      case TableScan scan -> separateFilter(scan);
      case Filter _, Project _, PlanNode.TimeWindow _, PlanNode.Unnest _ ->
          node.mapInputs(StreamPlanner::planInput);
      case Join join -> planJoin(readsSource(join.left()) ? join : swapInputs(join));
      case Aggregate _ -> throw refuse("an aggregation below a join or another aggregation");
      case PlanNode.Expand _ -> throw refuse("GROUPING SETS, ROLLUP and CUBE");
      case PlanNode.Sort _, PlanNode.TopN _ -> throw refuse("ORDER BY");
      case PlanNode.Limit _ -> throw refuse("LIMIT and OFFSET");
      case PlanNode.Window _ -> throw refuse("window functions (OVER)");
      case PlanNode.UnionAll _ -> throw refuse("set operations");
      default -> throw refuse(node.getClass().getSimpleName());
    };
  }

  private static PlanNode separateFilter(TableScan scan) {
    PlanNode node = TableScan.of(scan.scanId(), scan.source(), scan.columns());
    if (scan.filter() != null) {
      node = new Filter(node, scan.filter());
    }
    return node.getOutputColumns().equals(scan.outputs())
        ? node
        : Project.ofColumns(node, scan.outputs());
  }

  private static Join planJoin(Join join) {
    if (join.type().tracksBuildMatches()) {
      throw refuseJoin();
    }
    for (TableScan scan : join.right().findNodes(TableScan.class)) {
      if (scan.source() instanceof ScanSource.ParquetFiles
          || scan.source() instanceof ScanSource.TextFiles) {
        throw refuse("a join with read_parquet, read_csv or read_json");
      }
    }
    return new Join(
        join.type(),
        planInput(join.left()),
        join.right(),
        join.keys(),
        join.filter(),
        join.markColumn(),
        join.outputs(),
        true);
  }

  private static Join swapInputs(Join join) {
    JoinType type =
        switch (join.type()) {
          case INNER -> JoinType.INNER;
          case RIGHT -> JoinType.LEFT;
          case RIGHT_SEMI -> JoinType.SEMI;
          case RIGHT_ANTI -> JoinType.ANTI;
          default -> throw refuseJoin();
        };
    List<JoinKey> keys =
        join.keys().stream()
            .map(key -> new JoinKey(key.right(), key.left(), key.matchesNull()))
            .toList();
    return new Join(
        type, join.right(), join.left(), keys, join.filter(), null, join.outputs(), true);
  }

  private static void checkMergeable(AggregateCall call) {
    List<DataType> argumentTypes = call.arguments().stream().map(Expression::type).toList();
    if (!call.sortKeys().isEmpty()
        || !AggregateRegistry.resolve(call.name(), argumentTypes).isMergeable()) {
      throw refuse(
          "the aggregate function %s%s"
              .formatted(call.name(), call.sortKeys().isEmpty() ? "" : " with ORDER BY"));
    }
    // An accumulator refuses the arguments that must be constants and are not.
    var _ = AggregateRegistry.createAccumulator(call);
  }

  /**
   * Refuses a {@code DISTINCT} call whose result depends on the form of equal values, such as 1.0
   * and 1.00. A query aggregates the minimum form, but a view cannot retract the first one.
   */
  private static void checkDistinctResult(AggregateCall call) {
    DataType type = call.output().type();
    if (call.isDistinct()
        && (type.isUnconstrainedNumeric() || type.equals(DataType.INTERVAL))
        && call.arguments().getFirst().type().equals(type)) {
      throw refuse(
          "%s(DISTINCT ...) of %s"
              .formatted(
                  call.name(),
                  type.isUnconstrainedNumeric() ? "NUMERIC without a precision" : "INTERVAL"));
    }
  }

  private static void checkSourceCount(PlanNode node) {
    long sourceCount =
        node.findNodes(TableScan.class).stream().filter(StreamPlanner::readsSource).count();
    if (sourceCount == 0) {
      throw QueryException.createUnsupported("a materialized view or sink that reads no source");
    }
    if (sourceCount > 1) {
      throw refuse("more than one scan of a source");
    }
  }

  private static boolean readsSource(PlanNode node) {
    return node.findNodes(TableScan.class).stream()
        .anyMatch(scan -> scan.source() instanceof ScanSource.Kafka);
  }

  /**
   * Refuses functions whose value would be that of the creation time, or would change on replay.
   */
  private static void checkFunctions(PlanNode node) {
    switch (node) {
      case Filter filter -> checkFunctions(filter.predicate());
      case Project project ->
          project.assignments().forEach(assignment -> checkFunctions(assignment.expression()));
      case Join join when join.filter() != null -> checkFunctions(join.filter());
      case PlanNode.Unnest unnest -> unnest.arrays().forEach(StreamPlanner::checkFunctions);
      default -> {}
    }
    node.getInputs().forEach(StreamPlanner::checkFunctions);
  }

  /** Also precedes each evaluation of constants, which would hide such a function. */
  public static void checkFunctions(Expression expression) {
    if (expression instanceof Expression.Cast(Expression.Literal literal, DataType type)
        && TypeCoercion.canCastImplicitly(type, DataType.TIMESTAMPTZ)
        && Casts.isRelativeTime(literal.value().toString())) {
      throw refuse("the time '%s'".formatted(literal.value()));
    }
    if (expression instanceof Expression.Call call
        && (CLOCK_FUNCTIONS.contains(call.name())
            || (call.name().equals("age") && call.arguments().size() == 1)
            || (call.name().equals("date")
                && call.arguments().getFirst() instanceof Expression.Literal literal
                && Casts.isRelativeTime(literal.value().toString()))
            || !FunctionRegistry.isDeterministic(call.name()))) {
      throw refuse("the function " + call.name());
    }
    expression.getChildren().forEach(StreamPlanner::checkFunctions);
  }

  private static QueryException refuseJoin() {
    return refuse("a join that returns table rows without a matching event");
  }

  static QueryException refuse(String featureName) {
    return QueryException.createUnsupported(featureName + " in a streaming query");
  }
}

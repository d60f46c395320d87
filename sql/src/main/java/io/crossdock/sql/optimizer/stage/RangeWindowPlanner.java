package io.crossdock.sql.optimizer.stage;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one window with few partitions on all cores. The rows of a partition in one sort range are
 * a window partition of their own, and its results are combined with the totals of the other
 * ranges, which a second read computes.
 */
final class RangeWindowPlanner {
  private static final WindowCall.Frame EARLIER_ROWS =
      new WindowCall.Frame(
          WindowCall.FrameMode.ROWS,
          LogicalNodes.DEFAULT_FRAME.start(),
          LogicalNodes.DEFAULT_FRAME.end(),
          WindowCall.Exclusion.CURRENT_ROW);

  private static final Expression ZERO = Expression.Literal.ofLong(DataType.BIGINT, 0);
  private static final Expression ONE = Expression.Literal.ofLong(DataType.BIGINT, 1);

  /** Aggregates of each range of {@code input}, and window calls that combine those. */
  private final class RangeTotals {
    private final PlanNode input;
    private final List<AggregateCall> rangeCalls = new ArrayList<>();
    private final List<WindowCall> combiningCalls = new ArrayList<>();
    private final List<PlanNode.Assignment> outputs = new ArrayList<>();

    RangeTotals(PlanNode input) {
      this.input = input;
    }

    /** Returns an aggregate of the rows of the ranges in {@code frame}. */
    Expression addTotal(
        String name, List<Expression> arguments, @Nullable Column filter, WindowCall.Frame frame) {
      Column total = createResultColumn(name, arguments);
      rangeCalls.add(
          new AggregateCall(total, name, arguments, false, filter, List.of(), List.of()));
      String combiningName = name.equals("count") ? "sum" : name;
      Column combined = createResultColumn(combiningName, List.of(total));
      combiningCalls.add(
          new WindowCall(combined, combiningName, List.of(total), null, false, frame));
      Expression value = TypeCoercion.coerce(combined, total.type());
      return addOutput(
          name.equals("count") ? new Expression.Coalesce(List.of(value, ZERO)) : value);
    }

    /** Returns the result of {@code call} for a row whose neighbor is in another range. */
    Expression addNeighbor(WindowCall call, Column isNeighbor) {
      List<Expression> arguments = new ArrayList<>(call.arguments());
      Column value = createResultColumn("any_value", arguments.subList(0, 1));
      rangeCalls.add(
          new AggregateCall(
              value,
              "any_value",
              List.of(arguments.getFirst()),
              false,
              isNeighbor,
              List.of(),
              List.of()));
      arguments.set(0, value);
      combiningCalls.add(copyCall(call, arguments));
      return addOutput(combiningCalls.getLast().output());
    }

    private Column addOutput(Expression value) {
      outputs.add(new PlanNode.Assignment(idAllocator.createColumn("total", value.type()), value));
      return outputs.getLast().column();
    }

    Expression countRows(WindowCall.Frame frame) {
      return addTotal("count", List.of(), null, frame);
    }

    PlanNode joinTo(PlanNode probe) {
      if (rangeCalls.isEmpty()) {
        return probe;
      }
      Column range = rows.rangeColumn();
      Fragment totals =
          rows.createFragment(
              new PlanNode.Aggregate(input, localKeys, rangeCalls, PlanNode.AggregateStep.SINGLE));
      PlanNode combined =
          new PlanNode.Window(
              stages.addExchange(totals, List.of(), 0).root(),
              window.partitionKeys(),
              List.of(SortKey.ofAscending(range)),
              combiningCalls);
      List<JoinKey> keys =
          localKeys.stream()
              .map(key ->
                  new JoinKey(
                      key, idAllocator.createColumn(key.name(), key.type()), !key.equals(range)))
              .toList();
      return new PlanNode.Join(
          JoinType.INNER,
          probe,
          new PlanNode.Project(
              combined,
              Plans.concatenate(
                  outputs,
                  keys.stream()
                      .map(key -> new PlanNode.Assignment(key.right(), key.left()))
                      .toList())),
          keys,
          null,
          null,
          Plans.concatenate(
              probe.getOutputColumns(), outputs.stream().map(PlanNode.Assignment::column).toList()),
          true);
    }
  }

  private final IdAllocator idAllocator;
  private final StageList stages;
  private final PlanNode.Window window;
  private final SortPartitioner.RangeRows rows;
  private final RangeTotals rowTotals;
  private final RangeTotals peerGroupTotals;
  private final RangeTotals edgeTotals;
  private final List<WindowCall> localCalls = new ArrayList<>();

  /** The range and the partition keys. */
  private final List<Column> localKeys;

  /** Whether a row is the first or the last of its partition in its range. */
  private final Column isFirst;

  private final Column isLast;

  RangeWindowPlanner(
      IdAllocator idAllocator,
      StageList stages,
      PlanNode.Window window,
      SortPartitioner.RangeRows rows) {
    this.idAllocator = idAllocator;
    this.stages = stages;
    this.window = window;
    this.rows = rows;
    localKeys =
        Plans.concatenate(List.of(rows.rangeColumn()), window.partitionKeys()).stream()
            .distinct()
            .toList();
    rowTotals = new RangeTotals(rows.read());
    isFirst = idAllocator.createColumn("is_first", DataType.BOOLEAN);
    isLast = idAllocator.createColumn("is_last", DataType.BOOLEAN);
    edgeTotals = new RangeTotals(selectEdgeRows());
    List<Column> peerKeys =
        Stream.concat(localKeys.stream(), window.sortKeys().stream().map(SortKey::column))
            .distinct()
            .toList();
    peerGroupTotals =
        new RangeTotals(
            new PlanNode.Aggregate(
                rows.read(), peerKeys, List.of(), PlanNode.AggregateStep.SINGLE));
  }

  /** Sorts the rows again. A window breaks ties by the other columns, so the order is the same. */
  private PlanNode selectEdgeRows() {
    List<WindowCall> calls = List.of(createEdgeCall("lag"), createEdgeCall("lead"));
    return new PlanNode.Filter(
        Plans.addColumns(
            new PlanNode.Window(rows.read(), localKeys, window.sortKeys(), calls),
            List.of(
                new PlanNode.Assignment(isFirst, new Expression.IsNull(calls.getFirst().output())),
                new PlanNode.Assignment(isLast, new Expression.IsNull(calls.getLast().output())))),
        new Expression.Or(List.of(isFirst, isLast)));
  }

  /** Returns a call that is NULL only for a row without that neighbor in its range. */
  private WindowCall createEdgeCall(String name) {
    Column output = idAllocator.createColumn(name, rows.rangeColumn().type());
    return new WindowCall(
        output, name, List.of(rows.rangeColumn()), null, false, LogicalNodes.DEFAULT_FRAME);
  }

  private WindowCall copyCall(WindowCall call, List<Expression> arguments) {
    Column output = idAllocator.createColumn(call.name(), call.output().type());
    return new WindowCall(output, call.name(), List.copyOf(arguments), null, false, call.frame());
  }

  /** Returns whether the average partition of {@code window} is too large for one task. */
  static boolean hasOnlyLargePartitions(
      PlanNode.Window window, CardinalityEstimator estimator, CostModel costModel) {
    Estimate input = estimator.getEstimate(window.input());
    return input.rowCount() / input.getGroupCount(window.partitionKeys())
        >= costModel.getMinHotRowCount(input.rowCount());
  }

  /** Returns whether each call needs only totals or the edge rows of the other ranges. */
  static boolean isSupported(PlanNode.Window window) {
    return window.partitionKeys().stream()
            .allMatch(key -> key.hasExactEquality() && SortPartitioner.isRangeKey(key))
        && window.calls().stream().allMatch(RangeWindowPlanner::isSupportedCall);
  }

  private static boolean isSupportedCall(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    boolean isRunning =
        frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
            && (frame.end().kind() == WindowCall.BoundKind.CURRENT_ROW
                || isUnboundedFollowing(call))
            && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS;
    return switch (call.name()) {
      case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist" -> true;
      case "ntile" ->
          call.arguments().getFirst()
                  instanceof Expression.Literal(_, ScalarValue.LongValue(long count))
              && count > 0;
      case "lag", "lead" -> {
        List<Expression> arguments = call.arguments();
        yield !call.ignoresNulls()
            && arguments.getFirst() instanceof Column value
            && value.type().equals(call.output().type())
            && !value.type().isNested()
            && arguments.stream().skip(1).allMatch(Expression.Literal.class::isInstance)
            && (arguments.size() == 1
                || (arguments.get(1)
                        instanceof Expression.Literal(_, ScalarValue.LongValue(long offset))
                    && offset == 1));
      }
      case "count" -> isRunning;
      // Adding two rounded floating-point sums would change the last bits.
      case "sum" ->
          isRunning && TopNAggregationRewriter.hasExactBound(call.arguments().getFirst().type());
      case "min", "max" ->
          isRunning && call.output().type().hasExactEquality() && !call.output().type().isNested();
      default -> false;
    };
  }

  private static boolean isUnboundedFollowing(WindowCall call) {
    return call.frame().end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING;
  }

  Fragment planWindow() {
    List<PlanNode.Assignment> assignments = new ArrayList<>();
    window
        .input()
        .getOutputColumns()
        .forEach(column -> assignments.add(new PlanNode.Assignment(column, column)));
    for (WindowCall call : window.calls()) {
      assignments.add(
          new PlanNode.Assignment(
              call.output(), TypeCoercion.coerce(createResult(call), call.output().type())));
    }
    PlanNode local =
        localCalls.isEmpty()
            ? rows.read()
            : new PlanNode.Window(rows.read(), localKeys, window.sortKeys(), localCalls);
    return rows.createFragment(
        new PlanNode.Project(
            edgeTotals.joinTo(peerGroupTotals.joinTo(rowTotals.joinTo(local))), assignments));
  }

  private Expression createResult(WindowCall call) {
    return switch (call.name()) {
      case "row_number", "rank" -> addEarlierCount(call.name(), rowTotals);
      case "dense_rank" -> addEarlierCount(call.name(), peerGroupTotals);
      case "percent_rank" ->
          divideAsDouble(
              createCall("-", addEarlierCount("rank", rowTotals), ONE),
              createCall("greatest", createCall("-", countAllRows(), ONE), ONE));
      case "cume_dist" -> divideAsDouble(addEarlierCount("count", rowTotals), countAllRows());
      case "ntile" -> createBucketNumber(call.arguments().getFirst());
      case "lag", "lead" -> createNeighborResult(call);
      default -> createAggregateResult(call);
    };
  }

  private Expression createNeighborResult(WindowCall call) {
    WindowCall edge = createEdgeCall(call.name());
    WindowCall local = copyCall(call, call.arguments());
    localCalls.addAll(List.of(edge, local));
    Expression neighbor =
        edgeTotals.addNeighbor(call, call.name().equals("lag") ? isLast : isFirst);
    return new Expression.Case(
        List.of(new Expression.When(new Expression.IsNull(edge.output()), neighbor)),
        local.output());
  }

  private Expression addEarlierCount(String name, RangeTotals totals) {
    Column local = idAllocator.createColumn(name, DataType.BIGINT);
    localCalls.add(new WindowCall(local, name, List.of(), null, false, LogicalNodes.DEFAULT_FRAME));
    return createCall("+", local, totals.countRows(EARLIER_ROWS));
  }

  private Expression countAllRows() {
    return rowTotals.countRows(LogicalNodes.WHOLE_PARTITION);
  }

  /** The first buckets of {@code ntile} take one row more each. */
  private Expression createBucketNumber(Expression bucketCount) {
    Expression position = createCall("-", addEarlierCount("row_number", rowTotals), ONE);
    Expression rowCount = countAllRows();
    Expression smallSize = createCall("/", rowCount, bucketCount);
    Expression largeSize = createCall("+", smallSize, ONE);
    Expression largeCount = createCall("%", rowCount, bucketCount);
    Expression isInLargeBucket =
        new Expression.Comparison(
            ComparisonOperator.LESS, position, createCall("*", largeCount, largeSize));
    return createCall(
        "+",
        new Expression.Case(
            List.of(new Expression.When(isInLargeBucket, createCall("/", position, largeSize))),
            createCall("/", createCall("-", position, largeCount), smallSize)),
        ONE);
  }

  private Expression createAggregateResult(WindowCall call) {
    if (isUnboundedFollowing(call)) {
      return rowTotals.addTotal(
          call.name(), call.arguments(), call.filter(), LogicalNodes.WHOLE_PARTITION);
    }
    Expression earlier =
        rowTotals.addTotal(call.name(), call.arguments(), call.filter(), EARLIER_ROWS);
    Column local = createResultColumn(call.name(), call.arguments());
    localCalls.add(
        new WindowCall(local, call.name(), call.arguments(), call.filter(), false, call.frame()));
    return switch (call.name()) {
      case "min" -> createCall("least", local, earlier);
      case "max" -> createCall("greatest", local, earlier);
      default ->
          new Expression.Coalesce(
              List.of(
                  TypeCoercion.coerce(createCall("+", local, earlier), local.type()),
                  local,
                  earlier));
    };
  }

  private Column createResultColumn(String name, List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    return idAllocator.createColumn(name, AggregateRegistry.resolve(name, types).resultType());
  }

  private static Expression divideAsDouble(Expression dividend, Expression divisor) {
    return createCall(
        "/",
        TypeCoercion.coerce(dividend, DataType.DOUBLE),
        TypeCoercion.coerce(divisor, DataType.DOUBLE));
  }

  private static Expression createCall(String name, Expression left, Expression right) {
    return FunctionRegistry.createCall(name, List.of(left, right));
  }
}

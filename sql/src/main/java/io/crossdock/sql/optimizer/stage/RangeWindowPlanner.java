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
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one window without partitions on all cores. Each sort range is a window partition, and its
 * results are combined with the totals of the earlier ranges, which a second read computes.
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
      Column output = idAllocator.createColumn("total", total.type());
      outputs.add(
          new PlanNode.Assignment(
              output,
              name.equals("count") ? new Expression.Coalesce(List.of(value, ZERO)) : value));
      return output;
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
              new PlanNode.Aggregate(
                  input, List.of(range), rangeCalls, PlanNode.AggregateStep.SINGLE));
      PlanNode combined =
          new PlanNode.Window(
              stages.addExchange(totals, List.of(), 0).root(),
              List.of(),
              List.of(SortKey.ofAscending(range)),
              combiningCalls);
      Column buildKey = idAllocator.createColumn(range.name(), range.type());
      return new PlanNode.Join(
          JoinType.INNER,
          probe,
          new PlanNode.Project(
              combined,
              Plans.concatenate(outputs, List.of(new PlanNode.Assignment(buildKey, range)))),
          List.of(new JoinKey(range, buildKey, false)),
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
  private final List<WindowCall> localCalls = new ArrayList<>();

  RangeWindowPlanner(
      IdAllocator idAllocator,
      StageList stages,
      PlanNode.Window window,
      SortPartitioner.RangeRows rows) {
    this.idAllocator = idAllocator;
    this.stages = stages;
    this.window = window;
    this.rows = rows;
    rowTotals = new RangeTotals(rows.read());
    List<Column> peerKeys =
        Stream.concat(
                Stream.of(rows.rangeColumn()), window.sortKeys().stream().map(SortKey::column))
            .distinct()
            .toList();
    peerGroupTotals =
        new RangeTotals(
            new PlanNode.Aggregate(
                rows.read(), peerKeys, List.of(), PlanNode.AggregateStep.SINGLE));
  }

  /** Returns whether each call needs only totals of the rows outside its range. */
  static boolean isSupported(PlanNode.Window window) {
    return window.partitionKeys().isEmpty()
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
            : new PlanNode.Window(
                rows.read(), List.of(rows.rangeColumn()), window.sortKeys(), localCalls);
    return rows.createFragment(
        new PlanNode.Project(peerGroupTotals.joinTo(rowTotals.joinTo(local)), assignments));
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
      default -> createAggregateResult(call);
    };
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

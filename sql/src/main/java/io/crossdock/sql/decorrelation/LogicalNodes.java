package io.crossdock.sql.decorrelation;

import com.google.common.math.LongMath;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.CatalogRows;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates common combinations of logical plan nodes. */
public final class LogicalNodes {
  /** The frame of a window that has no frame clause. */
  public static final WindowCall.Frame DEFAULT_FRAME =
      new WindowCall.Frame(
          WindowCall.FrameMode.RANGE,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null),
          WindowCall.Exclusion.NO_OTHERS);

  public static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          WindowCall.FrameMode.ROWS,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowCall.Exclusion.NO_OTHERS);

  /** The input of a select without FROM. */
  public static final PlanNode SINGLE_ROW = new PlanNode.Values(List.of(), List.of(List.of()));

  /** The aggregates whose result for no rows is 0. That of all others is NULL. */
  private static final Set<String> COUNTING_AGGREGATES =
      Set.of("count", "approx_count_distinct", "regr_count");

  private LogicalNodes() {}

  public static PlanNode appendColumns(PlanNode input, List<Assignment> assignments) {
    if (assignments.isEmpty()) {
      return input;
    }
    List<Assignment> outputs =
        new ArrayList<>(PlanNode.Project.ofColumns(input, input.getOutputColumns()).assignments());
    outputs.addAll(assignments);
    return new PlanNode.Project(input, outputs);
  }

  public static PlanNode appendColumn(PlanNode input, Column column, Expression value) {
    return appendColumns(input, List.of(new Assignment(column, value)));
  }

  /**
   * Returns {@code node} with {@code columns} among its outputs. Its input has them, and it is a
   * projection, a join or a node that outputs all columns of its input.
   */
  public static PlanNode passColumns(PlanNode node, List<Column> columns) {
    if (node.getOutputColumns().containsAll(columns)) {
      return node;
    }
    if (node instanceof PlanNode.Join join) {
      return PlanNode.Join.of(
          join.type(), join.left(), join.right(), join.filter(), join.markColumn());
    }
    PlanNode.Project project = (PlanNode.Project) node;
    return new PlanNode.Project(
        project.input(),
        concatenate(
            project.assignments(),
            PlanNode.Project.ofColumns(project.input(), columns).assignments()));
  }

  /** Appends a UUID column that distinguishes equal rows. The result is not repeatable. */
  public static PlanNode appendRowId(PlanNode input, Column rowId) {
    return appendColumn(input, rowId, FunctionRegistry.createCall("gen_random_uuid", List.of()));
  }

  public static PlanNode addFilter(PlanNode input, List<Expression> conjuncts) {
    Expression predicate = Expressions.combineConjuncts(conjuncts);
    return predicate == null ? input : new PlanNode.Filter(input, predicate);
  }

  public static PlanNode createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<Expression> conjuncts,
      @Nullable Column markColumn) {
    return PlanNode.Join.of(type, left, right, Expressions.combineConjuncts(conjuncts), markColumn);
  }

  public static PlanNode createAggregate(
      PlanNode input, Collection<Column> keys, List<AggregateCall> calls) {
    return new PlanNode.Aggregate(
        input, keys.stream().distinct().toList(), calls, PlanNode.AggregateStep.SINGLE);
  }

  public static PlanNode addRowNumber(
      PlanNode input, Collection<Column> partitionKeys, List<SortKey> sortKeys, Column output) {
    return new PlanNode.Window(
        input,
        partitionKeys.stream().distinct().toList(),
        sortKeys,
        List.of(new WindowCall(output, "row_number", List.of(), null, false, DEFAULT_FRAME)));
  }

  /** Returns the order of a plan's rows, as far as its outputs show it. */
  public static List<SortKey> findOrder(PlanNode node) {
    return switch (node) {
      case PlanNode.Sort sort -> sort.keys();
      case PlanNode.Limit _, PlanNode.Filter _, PlanNode.Barrier _ ->
          findOrder(node.getInputs().getFirst());
      case PlanNode.Project project ->
          findOrder(project.input()).stream()
              .takeWhile(key -> project.getOutputColumns().contains(key.column()))
              .toList();
      case PlanNode.Join join when ElementOrder.followsLeftInput(join) -> findOrder(join.left());
      case PlanNode.Window window when window.partitionKeys().isEmpty() -> {
        List<SortKey> order = findOrder(window.input());
        yield Collections.indexOfSubList(order, window.sortKeys()) == 0 ? order : List.of();
      }
      default -> ElementOrder.findSequenceOrder(node);
    };
  }

  /** Returns true if {@code node} returns exactly one row for any data. */
  public static boolean hasOneRow(PlanNode node) {
    return switch (node) {
      case PlanNode.Values values ->
          !(values.rows() instanceof CatalogRows) && values.rows().size() == 1;
      case PlanNode.Aggregate aggregate -> aggregate.groupKeys().isEmpty();
      case PlanNode.Project _, PlanNode.Sort _, PlanNode.Barrier _ ->
          hasOneRow(node.getInputs().getFirst());
      case PlanNode.Join join ->
          join.type() == JoinType.INNER
              && join.filter() == null
              && hasOneRow(join.left())
              && hasOneRow(join.right());
      default -> false;
    };
  }

  /**
   * Returns an aggregation with groups, a window, a limit, a sort or a time window, applied to each
   * partition of {@code input}, which replaces its input. Returns null for any other node.
   */
  static @Nullable PlanNode applyPerPartition(
      PlanNode node, PlanNode input, List<Column> keys, IdAllocator ids) {
    return switch (node) {
      case PlanNode.Aggregate aggregate when !aggregate.groupKeys().isEmpty() ->
          createAggregate(input, concatenate(aggregate.groupKeys(), keys), aggregate.calls());
      case PlanNode.Window window ->
          new PlanNode.Window(
              input, concatenate(keys, window.partitionKeys()), window.sortKeys(), window.calls());
      case PlanNode.Limit limit -> limitPartitions(limit, input, keys, ids);
      case PlanNode.Sort _ -> input;
      case PlanNode.TimeWindow _ -> node.mapInputs(_ -> input);
      default -> null;
    };
  }

  /** Returns {@code limit} applied to each partition of {@code input}, which replaces its input. */
  private static PlanNode limitPartitions(
      PlanNode.Limit limit, PlanNode input, Collection<Column> partitionKeys, IdAllocator ids) {
    Column rowNumber = ids.createColumn("row_number", DataType.BIGINT);
    long lastRowNumber = LongMath.saturatedAdd(limit.offset(), limit.count());
    return addFilter(
        addRowNumber(input, partitionKeys, findOrder(limit.input()), rowNumber),
        List.of(
            new Expression.Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                rowNumber,
                Expression.Literal.ofLong(DataType.BIGINT, lastRowNumber)),
            new Expression.Comparison(
                ComparisonOperator.GREATER,
                rowNumber,
                Expression.Literal.ofLong(DataType.BIGINT, limit.offset()))));
  }

  /**
   * Returns each row of {@code left} with the results of {@code calls} over the rows of {@code
   * input} that match it. {@code conjuncts} match at most one group of {@code keys} to a left row.
   */
  static PlanNode joinAggregates(
      PlanNode left,
      PlanNode input,
      Collection<Column> keys,
      List<AggregateCall> calls,
      List<Expression> conjuncts,
      IdAllocator ids) {
    List<AggregateCall> groupedCalls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : calls) {
      Column output = call.output();
      if (COUNTING_AGGREGATES.contains(call.name())) {
        output = ids.createColumn(output.name(), output.type());
        counts.add(
            new Assignment(
                call.output(),
                new Expression.Coalesce(
                    List.of(output, Expression.Literal.ofLong(output.type(), 0)))));
      }
      groupedCalls.add(
          new AggregateCall(
              output,
              call.name(),
              call.arguments(),
              call.isDistinct(),
              call.filter(),
              call.sortKeys(),
              List.of()));
    }
    return appendColumns(
        createJoin(
            JoinType.LEFT, left, createAggregate(input, keys, groupedCalls), conjuncts, null),
        counts);
  }

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).distinct().toList();
  }
}

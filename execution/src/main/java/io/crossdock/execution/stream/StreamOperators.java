package io.crossdock.execution.stream;

import io.crossdock.execution.join.JoinProbeOperator;
import io.crossdock.execution.join.JoinTable;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.pipeline.Operators;
import io.crossdock.execution.window.WindowOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the operators of the linear plans of a stream. */
public final class StreamOperators {
  /**
   * The column that identifies the event or group from which a row derives. Its id is outside every
   * plan's ids.
   */
  public static final Column ORIGIN_COLUMN =
      new Column(Integer.MAX_VALUE, "origin", DataType.INTEGER);

  private StreamOperators() {}

  /**
   * Returns {@code root} with {@link #ORIGIN_COLUMN} as the last column of its leaf and of its
   * output.
   */
  public static PlanNode addOriginColumn(PlanNode root) {
    return PlanNode.Project.ofColumns(passOrigin(root), appendOrigin(root.getOutputColumns()));
  }

  /** Returns for example {@code window_start=2026-01-01 00:00:00, hub_id=7}, for an error table. */
  public static String describeRow(
      List<Column> columns, List<? extends ColumnVector> values, int row) {
    return IntStream.range(0, columns.size())
        .mapToObj(i ->
            columns.get(i).name()
                + "="
                + (values.get(i).isNull(row)
                    ? "NULL"
                    : ValueText.format(values.get(i), row, ZoneOffset.UTC)))
        .collect(Collectors.joining(", "));
  }

  /** Returns the operators of a plan without joins. */
  public static List<Operator> createOperators(PlanNode root, OperatorContext context) {
    return createOperators(
        root,
        _ -> {
          throw new IllegalArgumentException("the plan of a keyed function has a join");
        },
        /* checkpointId= */ 0,
        context);
  }

  /**
   * Returns the operators between the leaf and {@code root}; at least one.
   *
   * @param checkpointId the value of {@link StreamStage#CHECKPOINT_ID}
   */
  public static List<Operator> createOperators(
      PlanNode root,
      Function<PlanNode.Join, JoinTable> joinTables,
      long checkpointId,
      OperatorContext context) {
    List<PlanNode> steps =
        StreamPlan.listSteps(
            root.getInputs().isEmpty()
                ? PlanNode.Project.ofColumns(root, root.getOutputColumns())
                : root);
    List<Operator> operators = new ArrayList<>();
    for (PlanNode step : steps) {
      RankBound bound = step instanceof PlanNode.Filter filter ? RankBound.findBound(filter) : null;
      if (bound != null) {
        operators.removeLast().close();
        operators.add(new WindowOperator(bound.window(), bound, context));
      }
      operators.add(
          step instanceof PlanNode.Join join
              ? new JoinProbeOperator(join, joinTables.apply(join), context.getEvaluationContext())
              : Operators.create(StreamStage.bindCheckpointId(step, checkpointId), context));
    }
    return operators;
  }

  /**
   * Returns false if the operators of {@code root} return at most one batch for each input batch.
   */
  public static boolean canMultiplyRows(PlanNode root) {
    return !StreamPlan.listSteps(root).stream()
        .allMatch(step ->
            step instanceof PlanNode.Filter
                || step instanceof PlanNode.Project
                || (step instanceof PlanNode.TimeWindow window
                    && window.slideMicros() >= window.sizeMicros()));
  }

  /**
   * Returns true if the operators of {@code root} return their rows in the order of their input. A
   * join returns its unmatched rows last, and {@code HOP} returns a batch once for each window.
   */
  public static boolean keepsRowOrder(PlanNode root) {
    return !canMultiplyRows(root);
  }

  private static PlanNode passOrigin(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan _, PlanNode.Values _ ->
          new PlanNode.Values(appendOrigin(node.getOutputColumns()), List.of());
      case PlanNode.Project project ->
          new PlanNode.Project(
              passOrigin(project.input()),
              Stream.concat(
                      project.assignments().stream(),
                      Stream.of(new PlanNode.Assignment(ORIGIN_COLUMN, ORIGIN_COLUMN)))
                  .toList());
      case PlanNode.Join join ->
          new PlanNode.Join(
              join.type(),
              passOrigin(join.left()),
              join.right(),
              join.keys(),
              join.filter(),
              join.markColumn(),
              appendOrigin(join.outputs()),
              join.isBroadcast());
      case PlanNode.Expand expand ->
          new PlanNode.Expand(
              passOrigin(expand.input()),
              appendOrigin(expand.outputs()),
              expand.projections().stream()
                  .map(values -> Stream.concat(values.stream(), Stream.of(ORIGIN_COLUMN)).toList())
                  .toList());
      default -> node.mapInputs(StreamOperators::passOrigin);
    };
  }

  private static List<Column> appendOrigin(List<Column> columns) {
    return Stream.concat(columns.stream(), Stream.of(ORIGIN_COLUMN)).toList();
  }
}

package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.execution.stream.IsolatingPipeline;
import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the view rows of groups: aggregate results, {@code HAVING} and the select list. Not
 * thread-safe.
 */
final class ResultProjector implements AutoCloseable {
  /** Receives the outcome of groups. A group that {@code HAVING} rejects has none. */
  interface Listener {
    /** Row {@code i} of {@code rows} belongs to the group in row {@code i} of {@code groupIds}. */
    void onRows(RowBatch rows, ColumnVector groupIds);

    /** {@code keys} is from {@link StreamOperators#describeRow}. */
    void onError(int groupId, String keys, String reason);
  }

  private final AggregationPlan plan;
  private final List<Column> aggregateColumns;
  private final IsolatingPipeline pipeline;
  private final IntVector inputIds = new IntVector(DataType.INTEGER);
  private final IntVector idScratch = new IntVector(DataType.INTEGER);
  private final Map<Column, LongVector> boundVectors = new HashMap<>();
  private @Nullable AggregationTable state;

  ResultProjector(AggregationPlan plan, OperatorContext context) {
    this.plan = plan;
    aggregateColumns = StreamPlan.findLeaf(plan.output()).getOutputColumns();
    PlanNode output = StreamOperators.addOriginColumn(plan.output());
    Supplier<List<Operator>> operatorFactory =
        () -> {
          List<Operator> operators = new ArrayList<>(List.of(new GroupReader()));
          operators.addAll(StreamOperators.createOperators(output, context));
          return operators;
        };
    pipeline =
        new IsolatingPipeline(
            operatorFactory, List.of(DataType.INTEGER), output.getOutputTypes(), false);
  }

  /** Projects the groups {@code ids}, at most one batch, in order. */
  void projectGroups(AggregationTable groups, int[] ids, Listener listener) {
    int count = ids.length;
    state = groups;
    inputIds.reset(count);
    System.arraycopy(ids, 0, inputIds.getValues(), 0, count);
    pipeline.processBatch(
        RowBatch.of(count, inputIds),
        0,
        new IsolatingPipeline.Listener() {
          @Override
          public void onRows(RowBatch rows) {
            listener.onRows(
                new RowBatch(rows.columns().subList(0, rows.getColumnCount() - 1), rows.rowCount()),
                rows.columns().getLast());
          }

          @Override
          public void onError(int inputRow, String reason) {
            listener.onError(ids[inputRow], describeGroup(groups, ids[inputRow]), reason);
          }
        });
    state = null;
  }

  private String describeGroup(AggregationTable groups, int groupId) {
    List<ColumnVector> keys = readKeyColumns(groups, new int[] {groupId}, 1);
    return StreamOperators.describeRow(aggregateColumns.subList(0, keys.size()), keys, 0);
  }

  @Override
  public void close() {
    pipeline.close();
  }

  /**
   * Returns the keys in the order of the aggregation's output, with window numbers converted to
   * bounds.
   */
  private List<ColumnVector> readKeyColumns(AggregationTable groups, int[] ids, int count) {
    List<ColumnVector> keys = groups.readKeys(ids, count);
    List<ColumnVector> columns = new ArrayList<>();
    for (Column column :
        aggregateColumns.subList(0, aggregateColumns.size() - plan.calls().size())) {
      int keyIndex = plan.groupKeys().indexOf(column);
      columns.add(
          keyIndex >= 0 ? keys.get(keyIndex + 1) : computeBounds(column, (LongVector) keys.get(0)));
    }
    return columns;
  }

  private LongVector computeBounds(Column column, LongVector windows) {
    AggregationPlan.WindowKey window = requireNonNull(plan.window());
    long slideMicros = window.layout().slideMicros();
    long offsetMicros = window.startColumns().contains(column) ? 0 : window.layout().sizeMicros();
    LongVector bounds = boundVectors.computeIfAbsent(column, _ -> new LongVector(column.type()));
    bounds.reset(windows.getSize());
    long[] input = windows.getValues();
    long[] output = bounds.getValues();
    for (int row = 0; row < windows.getSize(); row++) {
      output[row] = input[row] * slideMicros + offsetMicros;
    }
    return bounds;
  }

  /**
   * Turns group ids into the aggregation's output. It is an operator so that a result that
   * overflows is isolated too.
   */
  private final class GroupReader extends TransformOperator {
    @Override
    protected RowBatch transformBatch(RowBatch batch) {
      releaseInput();
      AggregationTable groups = requireNonNull(state);
      IntVector ids = (IntVector) batch.getColumn(0).flatten(idScratch);
      List<ColumnVector> columns = readKeyColumns(groups, ids.getValues(), batch.rowCount());
      columns.addAll(groups.readResults(ids.getValues(), batch.rowCount()));
      columns.add(ids);
      return new RowBatch(columns, batch.rowCount());
    }
  }
}

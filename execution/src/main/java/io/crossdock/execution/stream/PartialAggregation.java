package io.crossdock.execution.stream;

import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.PartialAggregationOperator;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.shuffle.ChannelWriter;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A source task's half of a view's aggregation. It runs the engine's partial aggregation by slice
 * and key, so that a hot key costs one row per flush, and sends the states to their key groups. Not
 * thread-safe.
 */
public final class PartialAggregation implements AutoCloseable {
  /** Its id is outside every plan's ids. */
  private static final Column SLICE_COLUMN =
      new Column(Integer.MAX_VALUE - 1, "slice", DataType.BIGINT);

  private final AggregationPlan plan;
  private final List<Column> inputColumns;
  private final PartialAggregationOperator operator;
  private final ChannelWriter writer;
  private final LongVector slices = new LongVector(DataType.BIGINT);
  private long[] timeScratch = new long[0];

  /**
   * Creates the aggregation of rows of {@code inputColumns}.
   *
   * @param channelOpener returns one channel per key group, for rows of the given types
   */
  public PartialAggregation(
      AggregationPlan plan,
      List<Column> inputColumns,
      OperatorContext context,
      long maxTableBytes,
      Function<List<DataType>, List<OutputChannel>> channelOpener) {
    this.plan = plan;
    this.inputColumns = inputColumns;
    List<Column> keys = Stream.concat(Stream.of(SLICE_COLUMN), plan.groupKeys().stream()).toList();
    PlanNode input =
        new PlanNode.Values(
            Stream.concat(inputColumns.stream(), Stream.of(SLICE_COLUMN)).toList(), List.of());
    operator =
        new PartialAggregationOperator(
            new PlanNode.Aggregate(input, keys, plan.calls(), PlanNode.AggregateStep.PARTIAL),
            context,
            maxTableBytes);
    List<DataType> types = new ArrayList<>(ColumnLayout.getTypes(keys));
    plan.calls().forEach(call -> types.addAll(AggregateRegistry.getStateTypes(call)));
    writer =
        new ChannelWriter(
            channelOpener.apply(types),
            types,
            IntStream.range(1, keys.size()).toArray(),
            maxTableBytes / 2,
            context.createReservation());
  }

  /**
   * Returns the slice number of each row of {@code batch}, valid until the next call of any method.
   */
  public long[] computeSlices(RowBatch batch) {
    int rowCount = batch.rowCount();
    slices.reset(rowCount);
    long[] values = slices.getValues();
    AggregationPlan.WindowKey window = plan.window();
    if (window == null) {
      Arrays.fill(values, 0, rowCount, 0);
      return values;
    }
    if (timeScratch.length < rowCount) {
      timeScratch = new long[rowCount];
    }
    long[] times =
        IntegerColumns.readValues(
            batch.getColumn(ColumnLayout.getIndex(inputColumns, window.sliceColumn())),
            rowCount,
            timeScratch);
    long sliceMicros = window.layout().getSliceMicros();
    long previousTime = window.sliceOffsetMicros();
    long slice = 0;
    for (int row = 0; row < rowCount; row++) {
      if (times[row] != previousTime) {
        previousTime = times[row];
        slice = (previousTime - window.sliceOffsetMicros()) / sliceMicros;
      }
      values[row] = slice;
    }
    return values;
  }

  public void addRows(RowBatch batch) {
    if (batch.rowCount() == 0) {
      return;
    }
    // One chunk of events can have several batches, with no step between them.
    while (!operator.needsInput()) {
      sendOutput();
    }
    computeSlices(batch);
    List<ColumnVector> columns = new ArrayList<>(batch.columns());
    columns.add(slices);
    operator.addInput(new RowBatch(columns, batch.rowCount()));
    // Output that bypasses the table refers to the vectors of the batch.
    sendOutput();
  }

  /** Adds the step that must precede the next events: it sends what the operator has flushed. */
  public void addSendStep(StepQueue steps) {
    steps.addStep(Step.ofLoop(this::sendOutput, writer::getBlockingFuture));
  }

  /** Adds the steps that send all groups and then the barrier. */
  public void addBarrierSteps(long checkpointId, StepQueue steps) {
    operator.flushOutput();
    addSendStep(steps);
    steps.addAction(() -> writer.sendBarrier(checkpointId));
  }

  @Override
  public void close() {
    Resources.closeAll(operator, writer);
  }

  /** Sends at most one batch, and returns true if the operator has no further one. */
  private boolean sendOutput() {
    RowBatch states = operator.pollOutput();
    if (states != null) {
      writer.addRows(states);
    }
    return operator.needsInput();
  }
}

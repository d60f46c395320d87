package io.crossdock.execution.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.PartialAggregationOperator;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sender's half of an aggregation. It runs the engine's partial aggregation by slice and key, so
 * that a hot key costs one row per flush. Not thread-safe.
 */
public final class PartialAggregation implements ChannelFormat {
  /** Its id is outside every plan's ids. */
  private static final Column SLICE_COLUMN =
      new Column(Integer.MAX_VALUE - 1, "slice", DataType.BIGINT);

  private final AggregationPlan plan;
  private final List<Column> inputColumns;
  private final OutputSpec spec;
  private final List<Column> keys;
  private final LongVector slices = new LongVector(DataType.BIGINT);
  private long[] timeScratch = new long[0];

  public PartialAggregation(OutputSpec spec, AggregationPlan plan, List<Column> inputColumns) {
    this.spec = spec;
    this.plan = plan;
    this.inputColumns = inputColumns;
    keys = Stream.concat(Stream.of(SLICE_COLUMN), plan.groupKeys().stream()).toList();
  }

  @Override
  public List<Operator> createChecks() {
    return List.of(new AggregationInputCheck(plan.groupKeys(), plan.calls(), inputColumns));
  }

  @Override
  public boolean canExpire() {
    return spec.retentionMicros() > 0 && plan.window() != null;
  }

  @Override
  public BitSet findExpiredRows(RowBatch rows, long nowMicros, long watermarkMicros) {
    long firstSlice = plan.getLayout().getFirstSlice(spec.getFirstRetainedWindow(plan, nowMicros));
    long[] rowSlices = computeSlices(rows);
    BitSet expiredRows = new BitSet();
    for (int row = 0; row < rows.rowCount(); row++) {
      if (rowSlices[row] < firstSlice) {
        expiredRows.set(row);
      }
    }
    return expiredRows;
  }

  @Override
  public Combiner createCombiner(OperatorContext context, long maxTableBytes) {
    PlanNode input =
        new PlanNode.Values(
            Stream.concat(inputColumns.stream(), Stream.of(SLICE_COLUMN)).toList(), List.of());
    return new SliceCombiner(
        new PartialAggregationOperator(
            new PlanNode.Aggregate(input, keys, plan.calls(), PlanNode.AggregateStep.PARTIAL),
            context,
            maxTableBytes));
  }

  @Override
  public List<DataType> types() {
    List<DataType> types = new ArrayList<>(ColumnLayout.getTypes(keys));
    plan.calls().forEach(call -> types.addAll(AggregateRegistry.getStateTypes(call)));
    return types;
  }

  @Override
  public List<Integer> keyIndexes() {
    return IntStream.range(1, keys.size()).boxed().toList();
  }

  /**
   * Returns the slice number of each row of {@code batch}, valid until the next call of any method.
   */
  private long[] computeSlices(RowBatch batch) {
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

  private final class SliceCombiner implements Combiner {
    private final PartialAggregationOperator operator;

    SliceCombiner(PartialAggregationOperator operator) {
      this.operator = operator;
    }

    @Override
    public boolean needsInput() {
      return operator.needsInput();
    }

    @Override
    public void addInput(RowBatch batch) {
      computeSlices(batch);
      List<ColumnVector> columns = new ArrayList<>(batch.columns());
      columns.add(slices);
      operator.addInput(new RowBatch(columns, batch.rowCount()));
    }

    @Override
    public void flushOutput() {
      operator.flushOutput();
    }

    @Override
    public void finishInput() {
      operator.finishInput();
    }

    @Override
    public @Nullable RowBatch pollOutput() {
      return operator.pollOutput();
    }

    @Override
    public boolean isFinished() {
      return operator.isFinished();
    }

    @Override
    public void close() {
      operator.close();
    }
  }
}

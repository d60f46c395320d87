package io.crossdock.execution.stream;

import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.storage.Defence;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Aggregates a source task's rows by slice and key, so that a hot key costs one row per flush. Not
 * thread-safe.
 */
public final class PreAggregator {
  /** Without windows, hash buckets divide a key group into parts that can leave memory. */
  private static final int BUCKET_MASK = 0xFF;

  /**
   * Without {@link Defence#PRE_AGGREGATION}, the first key also has the row's index in its batch.
   */
  private static final boolean COMBINES_ROWS = Defence.PRE_AGGREGATION.isEnabled();

  private final AggregationPlan plan;
  private final List<Column> inputColumns;
  private final int[] keyIndexes;
  private final long flushThresholdBytes;
  private final LongVector slices = new LongVector(DataType.BIGINT);
  private final VectorHasher hasher = new VectorHasher();
  private long[] timeScratch = new long[0];
  private GroupState state;

  public PreAggregator(AggregationPlan plan, List<Column> inputColumns, long flushThresholdBytes) {
    this.plan = plan;
    this.inputColumns = inputColumns;
    this.flushThresholdBytes = flushThresholdBytes;
    keyIndexes = ColumnLayout.getIndexes(inputColumns, plan.groupKeys());
    state = new GroupState(plan, inputColumns);
  }

  public List<DataType> getStateTypes() {
    return state.getStateTypes();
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
    long[] values = computeSlices(batch);
    if (!COMBINES_ROWS) {
      for (int row = 0; row < batch.rowCount(); row++) {
        int index = (state.getGroupCount() + row) % RowBatch.MAX_ROW_COUNT;
        values[row] = Math.multiplyExact(values[row], RowBatch.MAX_ROW_COUNT) + index;
      }
    }
    List<ColumnVector> keys = new ArrayList<>(List.of(slices));
    keys.addAll(batch.selectColumns(keyIndexes).columns());
    state.addRows(keys, batch);
  }

  public boolean isFull() {
    return COMBINES_ROWS
        ? state.getRetainedBytes() > flushThresholdBytes
        : state.getGroupCount() >= RowBatch.MAX_ROW_COUNT;
  }

  public long getRetainedBytes() {
    return state.getRetainedBytes();
  }

  /** Adds the steps that send every group to the channel of its key group, and then remove it. */
  public void addFlushSteps(StepQueue steps, List<OutputChannel> channels) {
    GroupState flushed = state;
    int groupCount = flushed.getGroupCount();
    long[] hashes = hashKeys(flushed.getOtherKeys(), groupCount);
    int[] keyGroups =
        Arrays.stream(hashes)
            .mapToInt(hash -> VectorHasher.getPartition(hash, channels.size()))
            .toArray();
    int[] ends = new int[channels.size() + 1];
    for (int keyGroup : keyGroups) {
      ends[keyGroup + 1]++;
    }
    for (int i = 1; i < ends.length; i++) {
      ends[i] += ends[i - 1];
    }
    int[] starts = ends.clone();
    int[] sortedIds = new int[groupCount];
    for (int id = 0; id < groupCount; id++) {
      sortedIds[ends[keyGroups[id]]++] = id;
    }
    for (int keyGroup = 0; keyGroup < channels.size(); keyGroup++) {
      OutputChannel channel = channels.get(keyGroup);
      int start = starts[keyGroup];
      steps.addStep(
          Step.ofChunks(
              ends[keyGroup] - start,
              (offset, count) -> {
                RowBatch states = flushed.readStates(sortedIds, start + offset, count);
                if (plan.window() == null) {
                  states =
                      replaceSlices(
                          states, row -> hashes[sortedIds[start + offset + row]] & BUCKET_MASK);
                } else if (!COMBINES_ROWS) {
                  ColumnVector keys = states.getColumn(0);
                  states =
                      replaceSlices(
                          states, row -> Math.floorDiv(keys.getLong(row), RowBatch.MAX_ROW_COUNT));
                }
                if (!channel.trySend(states)) {
                  throw new IllegalStateException(
                      "a channel that is not blocked refused %d rows".formatted(count));
                }
              },
              channel::getBlockingFuture));
    }
    steps.addAction(() -> {
      if (state.getRetainedBytes() > flushThresholdBytes) {
        state = new GroupState(plan, inputColumns);
      } else {
        state.clear();
      }
    });
  }

  /** The key group and bucket of stored state depend on this hash, so it must never change. */
  long[] hashKeys(List<? extends ColumnVector> keys, int rowCount) {
    long[] hashes = new long[rowCount];
    if (!keys.isEmpty() && rowCount > 0) {
      hasher.hashRows(keys, rowCount, hashes);
    }
    return hashes;
  }

  private RowBatch replaceSlices(RowBatch states, IntToLongFunction sliceByRow) {
    slices.reset(states.rowCount());
    long[] values = slices.getValues();
    for (int row = 0; row < states.rowCount(); row++) {
      values[row] = sliceByRow.applyAsLong(row);
    }
    List<ColumnVector> columns = new ArrayList<>(states.columns());
    columns.set(0, slices);
    return new RowBatch(columns, states.rowCount());
  }
}

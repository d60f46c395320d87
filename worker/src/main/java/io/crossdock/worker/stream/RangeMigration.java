package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentClient;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.state.KeyedAggregation;
import io.crossdock.execution.state.StateContext;
import io.crossdock.execution.state.WindowedStates;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.stream.WindowLayout;
import io.crossdock.protocol.stream.RangeManifest;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a key group's state of the first format version. Its segments hold partial states, so
 * they are merged like input, and the first checkpoint replaces them. Not thread-safe.
 */
final class RangeMigration implements AutoCloseable {
  private final SegmentClient segments;
  private final StateContext context;
  private final AggregationPlan plan;
  private final KeyedAggregation aggregation;
  private final RowSelector selector;
  private final VectorHasher hasher = new VectorHasher();
  private final List<RangeManifest> removedRanges = new ArrayList<>();
  private @Nullable SegmentReader openReader;

  RangeMigration(StateContext context, KeyedAggregation aggregation) {
    this.context = context;
    this.aggregation = aggregation;
    segments = context.segmentStore().getClient();
    plan = requireNonNull(context.stage().findAggregation());
    selector = new RowSelector(aggregation.getInputTypes());
  }

  /** Adds the steps that merge the key group's share of {@code range}. */
  void addMigrationSteps(RangeManifest range) {
    WindowLayout layout = plan.getLayout();
    if (range.base() != null) {
      addReadSteps(
          range,
          range.base(),
          WindowLayout.ofWholeWindows(layout.slideMicros(), layout.sizeMicros()));
    }
    range.deltas().forEach(delta -> addReadSteps(range, delta, layout));
    // After a rescale several key groups read a range, and the first of them removes it.
    if (range.getFirstKeyGroup(context.getKeyGroupCount()) == context.keyGroup()) {
      removedRanges.add(range);
      range.dataFiles().forEach(path -> context.sink().removeFile(Table.DATA, path));
      range.errorFiles().forEach(path -> context.sink().removeFile(Table.ERRORS, path));
    }
  }

  /** Returns the ranges that the first checkpoint removes, and none in later calls. */
  List<RangeManifest> takeRemovedRanges() {
    List<RangeManifest> ranges = List.copyOf(removedRanges);
    removedRanges.clear();
    return ranges;
  }

  @Override
  public void close() {
    Resources.closeAll(openReader);
    openReader = null;
  }

  private void addReadSteps(RangeManifest range, SegmentRef segment, WindowLayout layout) {
    StepQueue steps = context.steps();
    steps.addAction(() -> {
      openReader =
          segments.openReader(
              List.of(segment),
              aggregation.getInputTypes(),
              ReadOptions.forAllInOrder(IoClass.CHECKPOINT));
      steps.addStep(
          Step.ofBatches(openReader, states -> mergeStates(range, selectKeyGroup(states), layout)));
    });
    steps.addAction(this::close);
  }

  private void mergeStates(RangeManifest range, RowBatch states, WindowLayout layout) {
    if (plan.window() != null) {
      aggregation.addWindowSteps(
          new WindowedStates(states, layout, range.firstWindow(), range.lastWindow()));
      return;
    }
    // Without windows, the first key was a hash bucket.
    List<ColumnVector> columns = new ArrayList<>(states.columns());
    columns.set(
        0, ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(0), states.rowCount()));
    aggregation.addInput(0, new RowBatch(columns, states.rowCount()));
  }

  private RowBatch selectKeyGroup(RowBatch states) {
    long[] hashes = new long[states.rowCount()];
    hasher.hashRows(
        states.columns().subList(1, 1 + plan.groupKeys().size()), hashes.length, hashes);
    int keyGroupCount = context.getKeyGroupCount();
    int[] rows =
        IntStream.range(0, hashes.length)
            .filter(
                row -> VectorHasher.getPartition(hashes[row], keyGroupCount) == context.keyGroup())
            .toArray();
    return selector.selectRows(states, rows, rows.length);
  }
}

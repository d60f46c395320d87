package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.KeyGroupFilter;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.stream.WindowMerger;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.worker.WorkerContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Reads the stored groups of ranges into the contents of one range. The segments' first requests
 * overlap, because a chain of small deltas in the blob store costs mostly latency. Not thread-safe.
 */
final class RangeReader implements AutoCloseable {
  /** Each open reader prefetches up to 1 MB. */
  private static final int MAX_OPEN_READER_COUNT = 6;

  private record SegmentRead(SegmentRef segment, Consumer<RowBatch> consumer) {}

  private final WorkerContext worker;
  private final OutputSpec spec;
  private final AggregationPlan plan;
  private final WindowRange target;
  private final WindowRange.Contents contents;
  private final List<DataType> types;
  private final WindowMerger merger;
  private final List<SegmentRead> reads = new ArrayList<>();
  private final Deque<SegmentReader> openReaders = new ArrayDeque<>();
  private int openedCount;

  /** Requires that {@code target} has contents. */
  RangeReader(WorkerContext worker, OutputSpec spec, WindowRange target) {
    this.worker = worker;
    this.spec = spec;
    this.target = target;
    plan = requireNonNull(spec.plan().aggregation());
    contents = target.getContents();
    types = contents.groups.getStateTypes();
    merger = new WindowMerger(plan.getLayout(), types);
  }

  /** Adds all groups of {@code source}, which is the target or a part of it. */
  void addRange(WindowRange source) {
    addSegments(source, UnaryOperator.identity(), UnaryOperator.identity());
  }

  /** Adds those groups of {@code source} that belong to {@code keyGroup} and to the target. */
  void addPredecessor(WindowRange source, int keyGroup) {
    KeyGroupFilter filter = new KeyGroupFilter(plan, types, keyGroup, spec.keyGroupCount());
    addSegments(
        source,
        windows -> filter.selectGroups(windows, target.firstWindow, target.lastWindow),
        slices -> filter.selectGroups(slices, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /** Adds the steps that do the reads. {@code growthListener} runs after each batch. */
  void addReadSteps(StepQueue steps, Runnable growthListener) {
    for (SegmentRead read : reads) {
      steps.addAction(() -> {
        openReaders();
        SegmentReader reader = openReaders.getFirst();
        steps.addStep(
            Step.ofLoop(
                () -> {
                  RowBatch states = reader.pollBatch();
                  if (states != null) {
                    read.consumer().accept(states);
                    growthListener.run();
                  }
                  return reader.isFinished();
                },
                reader::getBlockingFuture));
        steps.addAction(() -> openReaders.removeFirst().close());
      });
    }
  }

  @Override
  public void close() {
    Resources.closeAll(openReaders);
  }

  private void addSegments(
      WindowRange source, UnaryOperator<RowBatch> baseFilter, UnaryOperator<RowBatch> deltaFilter) {
    if (source.base != null) {
      reads.add(
          new SegmentRead(
              source.base, states -> contents.groups.mergeStates(baseFilter.apply(states))));
    }
    // A range may have grown since, but a delta's other windows were then in other ranges, or had
    // expired.
    long firstWindow = Math.max(source.firstWindow, target.firstWindow);
    long lastWindow = Math.min(source.lastWindow, target.lastWindow);
    for (SegmentRef delta : source.deltas) {
      reads.add(
          new SegmentRead(
              delta,
              states ->
                  merger.mergeSlices(
                      deltaFilter.apply(states),
                      firstWindow,
                      lastWindow,
                      contents.groups,
                      contents.changedGroups)));
    }
  }

  private void openReaders() {
    while (openReaders.size() < MAX_OPEN_READER_COUNT && openedCount < reads.size()) {
      openReaders.add(
          worker
              .segmentStore()
              .getClient()
              .openReader(
                  List.of(reads.get(openedCount++).segment()),
                  types,
                  ReadOptions.forAllInOrder(IoClass.CHECKPOINT)));
    }
  }
}

package io.crossdock.execution.state;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.plan.stream.StreamStage;
import java.util.function.LongSupplier;

/**
 * The key group whose state a task maintains, and the services that it uses.
 *
 * @param emitsChanges whether a stage, another view or an appender reads the changes of the result
 * @param steps the queue on which all reads and writes of the state run
 * @param budgetBytes the current size at which the key group's hash tables are flushed. Its other
 *     buffers and its files are sized in proportion
 */
public record StateContext(
    OutputSpec spec,
    StreamStage stage,
    int keyGroup,
    boolean emitsChanges,
    SegmentStore segmentStore,
    ViewSink sink,
    StepQueue steps,
    LongSupplier budgetBytes,
    int keyGroupCount,
    boolean maintainsTable) {
  /** A merge writes one file without a pause, so this bounds its delay of a checkpoint. */
  private static final long MAX_FILE_BYTES = 32L << 20;

  /** Derives the last two components from {@code spec} once, because loops over rows read them. */
  public StateContext(
      OutputSpec spec,
      StreamStage stage,
      int keyGroup,
      boolean emitsChanges,
      SegmentStore segmentStore,
      ViewSink sink,
      StepQueue steps,
      LongSupplier budgetBytes) {
    this(
        spec,
        stage,
        keyGroup,
        emitsChanges,
        segmentStore,
        sink,
        steps,
        budgetBytes,
        spec.getKeyGroupCount(stage),
        spec.maintainsTable(stage));
  }

  public int getKeyGroupCount() {
    return keyGroupCount;
  }

  long getBudgetBytes() {
    return budgetBytes.getAsLong();
  }

  long getTargetFileBytes() {
    return Math.min(getBudgetBytes(), MAX_FILE_BYTES);
  }

  SegmentId getSegmentId(StateFile file) {
    return new SegmentId(spec.jobId(), file.getSegment().name());
  }

  /** Returns true if the key group has the keys with this {@link StateKey#hash}. */
  boolean ownsHash(long hash) {
    return StateFileManifest.getKeyGroup(hash, getKeyGroupCount()) == keyGroup;
  }
}

package io.crossdock.execution.state;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * What the stores of a key group share.
 *
 * @param tableCount the number of hash tables or buffers among which the budget is divided
 */
record SharedResources(
    StateContext context, CheckpointBuilder checkpoint, StateFileCache cache, int tableCount) {
  /** The scratch arrays for one batch would fill a smaller table. */
  private static final long MIN_TABLE_BYTES = 512 << 10;

  static SharedResources create(
      StateContext context, long checkpointId, long nowMicros, int tableCount) {
    StateFileCache cache = new StateFileCache(context, nowMicros);
    return new SharedResources(
        context, new CheckpointBuilder(context, cache, checkpointId), cache, tableCount);
  }

  long getMaxBufferBytes() {
    return context.getBudgetBytes() / tableCount;
  }

  long getMaxTableBytes() {
    return Math.max(MIN_TABLE_BYTES, getMaxBufferBytes());
  }

  /** Adds the last step of a checkpoint, and returns its snapshot. */
  CompletableFuture<StateSnapshot> addSnapshotStep(
      long nowMicros, Predicate<StateFile> precedesWatermark) {
    CompletableFuture<StateSnapshot> snapshot = new CompletableFuture<>();
    context
        .steps()
        .addAction(() -> {
          cache.evictColdFiles(nowMicros, precedesWatermark, checkpoint::isChanged);
          checkpoint.finishCheckpoint(snapshot);
        });
    return snapshot;
  }
}

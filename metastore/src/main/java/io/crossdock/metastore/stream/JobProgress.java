package io.crossdock.metastore.stream;

import org.jspecify.annotations.Nullable;

/**
 * The stored counters of a stream job.
 *
 * @param nextCheckpointId that of the job's next commit. Nodes may have written packs for it and
 *     the one after it, and for no later one
 * @param nextCompactionId only the default of {@link OutputCounters}
 * @param nowMicros the retention clock of the last completed checkpoint
 */
public record JobProgress(
    long nextCheckpointId,
    long nextCompactionId,
    long nowMicros,
    @Nullable CheckpointSummary lastCheckpoint) {
  /**
   * Checkpoint {@code n} can be in progress while the interval of {@code n + 1} already writes
   * files.
   */
  public static final int UNCOMMITTED_CHECKPOINT_COUNT = 2;

  /** The first epoch skips the uncommitted ids like any other, and so starts with checkpoint 1. */
  public static final JobProgress INITIAL =
      new JobProgress(1 - UNCOMMITTED_CHECKPOINT_COUNT, 0, 0, null);
}

package io.crossdock.storage;

/**
 * The priorities of S3 requests, in descending order. A lower one accepts less queueing delay, so
 * it yields first to the load of any node.
 */
enum RequestPriority {
  /**
   * Checkpoints, and all requests of a master. If the heap permits, the files of a checkpoint do
   * not wait for those of a merge.
   */
  COMMIT(16, Math.clamp(Runtime.getRuntime().maxMemory() / 32, 16 << 20, 64 << 20)),

  /** The first megabytes of each job, and requests without data. */
  SHORT_JOB(8, 8 << 20),

  QUERY(4, 8 << 20),
  BATCH(1, 1 << 20);

  /** The target delay, as a multiple of that of {@link #BATCH}. */
  final int delayFactor;

  final int minWindowBytes;

  RequestPriority(int delayFactor, int minWindowBytes) {
    this.delayFactor = delayFactor;
    this.minWindowBytes = minWindowBytes;
  }
}

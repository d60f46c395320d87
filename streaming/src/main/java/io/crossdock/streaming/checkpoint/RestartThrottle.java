package io.crossdock.streaming.checkpoint;

import com.google.common.base.Ticker;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a series of statements, each of which restarts a stream job, from aborting all its
 * checkpoints. It knows only the statements of this master. Thread-safe.
 */
public final class RestartThrottle {
  static final Duration MAX_STARVATION = Duration.ofSeconds(10);

  /** A job can lack checkpoints for other reasons, and the statement can be the remedy. */
  static final Duration WAIT_TIMEOUT = Duration.ofSeconds(15);

  /**
   * The statements since a job's last checkpoint, or the last timeout.
   *
   * @param epoch the job's epoch before the first of them
   */
  private record Restarts(long checkpointId, long epoch, long startNanos, boolean isRepeated) {}

  private final MetadataLog log;
  private final Ticker ticker;
  private final Map<String, Restarts> restartsByJobId = new ConcurrentHashMap<>();

  public RestartThrottle(MetadataLog log, Ticker ticker) {
    this.log = log;
    this.ticker = ticker;
  }

  /**
   * Precedes the commit of a statement that restarts the job. If several earlier ones have
   * prevented its checkpoints for {@link #MAX_STARVATION}, blocks until the next one or {@link
   * #WAIT_TIMEOUT}.
   */
  public void waitForRestart(String jobId, Cancellation cancellation) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    Restarts restarts = restartsByJobId.get(jobId);
    if (restarts != null && isStarved(snapshot, jobId, restarts)) {
      long nowNanos = ticker.read();
      if (!restarts.isRepeated() || nowNanos - restarts.startNanos() < MAX_STARVATION.toNanos()) {
        restartsByJobId.replace(
            jobId,
            restarts,
            new Restarts(restarts.checkpointId(), restarts.epoch(), restarts.startNanos(), true));
        return;
      }
      long deadlineNanos = nowNanos + WAIT_TIMEOUT.toNanos();
      while (isStarved(snapshot, jobId, restarts)) {
        long remainingNanos = deadlineNanos - ticker.read();
        if (remainingNanos <= 0) {
          break;
        }
        cancellation.waitFor(
            log.watchChange(snapshot.getIndex())
                .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS));
        snapshot = log.getLocalSnapshot();
      }
    }
    restartsByJobId.put(
        jobId,
        new Restarts(
            getCheckpointId(snapshot, jobId), getEpoch(snapshot, jobId), ticker.read(), false));
    restartsByJobId.keySet().retainAll(snapshot.list(StreamCatalog.PROGRESS).keySet());
  }

  private static boolean isStarved(MetadataSnapshot snapshot, String jobId, Restarts restarts) {
    return getCheckpointId(snapshot, jobId) == restarts.checkpointId()
        && getEpoch(snapshot, jobId) > restarts.epoch()
        && StreamCatalog.listOutputs(snapshot, jobId).stream().anyMatch(StreamOutput::isRunning);
  }

  private static long getCheckpointId(MetadataSnapshot snapshot, String jobId) {
    return snapshot
        .get(StreamCatalog.PROGRESS, jobId)
        .map(JobProgress::lastCheckpoint)
        .map(CheckpointSummary::checkpointId)
        .orElse(0L);
  }

  private static long getEpoch(MetadataSnapshot snapshot, String jobId) {
    return snapshot.get(JobLease.KEYSPACE, jobId).map(JobLease::epoch).orElse(0L);
  }
}

package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.CheckpointUndo;
import io.crossdock.metastore.stream.PendingUploads;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.BatchId;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StagingMessages.UploadBatches;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers upload the batches that the checkpoints of an earlier epoch need, or finds that
 * one is lost. Not thread-safe.
 */
final class UploadRecovery {
  /** The wait for a holder that restarts. */
  private static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(10);

  /** The wait for a holder that cannot reach the blob store. */
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(10);

  /** The wait for the holders if Kafka can have deleted the events, as after a long downtime. */
  private static final Duration LAST_COPY_TIMEOUT = Duration.ofHours(1);

  /** The time for which Kafka must keep the events beyond the start of a replay. */
  private static final Duration REPLAY_DURATION = Duration.ofMinutes(10);

  private static final long RETRY_DELAY_MILLIS = 1000;

  enum Result {
    WAITING,
    UPLOADED,
    LOST
  }

  private record Request(CompletableFuture<?> reply, long startMillis) {}

  private final StagingEnvironment environment;
  private final UploadBatches message;
  private final List<SourceDefinition> sources;

  /** The Kafka time from which a replay would read. */
  private final long oldestEventMillis;

  /** Null while no worker is alive. */
  private @Nullable Long startMillis;

  private final Set<BatchId> missingIds = ConcurrentHashMap.newKeySet();
  private final Map<NodeAddress, Request> requests = new HashMap<>();

  /** Requires that the job has {@link PendingUploads} in {@code snapshot}. */
  UploadRecovery(StagingEnvironment environment, String jobId, MetadataSnapshot snapshot) {
    this.environment = environment;
    sources = StreamJobs.streamSources(snapshot, jobId).toList();
    oldestEventMillis = CheckpointUndo.findOldestEventMillis(snapshot, jobId);
    PendingUploads pending = snapshot.get(PendingUploads.KEYSPACE, jobId).orElseThrow();
    message = new UploadBatches(new JobEpoch(jobId, pending.epoch()), pending.ranges());
    missingIds.addAll(BatchId.listIds(message.job(), message.ranges()));
  }

  /** Returns true if the wait has lasted longer than the restart of a worker. */
  boolean isOverdue(long nowMillis) {
    return startMillis != null && nowMillis - startMillis >= HOLDER_TIMEOUT.toMillis();
  }

  /** Sends the requests that are due. {@code nowMillis} is monotonic. */
  Result pollResult(List<NodeAddress> liveWorkers, long nowMillis, long epochMillis) {
    boolean hasAllReplies = true;
    for (NodeAddress worker : liveWorkers) {
      Request request = requests.get(worker);
      if (request == null
          || (request.reply().isCompletedExceptionally()
              && nowMillis - request.startMillis() >= RETRY_DELAY_MILLIS)) {
        request =
            new Request(
                environment
                    .uploadBatches(worker, message)
                    .thenAccept(ids -> ids.forEach(missingIds::remove)),
                nowMillis);
        requests.put(worker, request);
      }
      hasAllReplies &= request.reply().state() == Future.State.SUCCESS;
    }
    if (missingIds.isEmpty()) {
      return Result.UPLOADED;
    }
    if (liveWorkers.isEmpty()) {
      startMillis = null;
      return Result.WAITING;
    }
    startMillis = Objects.requireNonNullElse(startMillis, nowMillis);
    Duration age = REPLAY_DURATION.plusMillis(epochMillis - oldestEventMillis);
    boolean canReplay =
        sources.stream().allMatch(source -> environment.retainsRecords(source, age));
    Duration timeout =
        !canReplay ? LAST_COPY_TIMEOUT : hasAllReplies ? HOLDER_TIMEOUT : UPLOAD_TIMEOUT;
    return nowMillis - startMillis >= timeout.toMillis() ? Result.LOST : Result.WAITING;
  }
}

package io.crossdock.master.statement.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.protocol.stream.MessageBatch;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a drop wait until its Kafka sinks have published their committed messages. A staged change
 * must not wait itself, because its commit holds up those of the checkpoints. Not thread-safe.
 */
final class PublicationWait {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Bounds the attempts of a transaction whose snapshot does not show the publication. */
  private static final int MAX_ROUND_COUNT = 3;

  private final MetadataLog log;
  private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
  private final Multiset<String> roundCounts = HashMultiset.create();

  /** By output id, the last checkpoint with messages that preceded the statement. */
  private final Map<String, Long> lastCheckpointIds = new HashMap<>();

  private @Nullable String pendingOutputId;

  PublicationWait(MetadataLog log) {
    this.log = log;
  }

  /**
   * Throws 55000 if Kafka may lack messages that {@code sink} committed before the statement. A
   * running sink keeps committing messages, so no wait could include the later ones.
   */
  void checkPublished(MetadataSnapshot snapshot, StreamOutput sink) {
    long lastCheckpointId =
        lastCheckpointIds.computeIfAbsent(
            sink.getId(),
            outputId ->
                Outbox.listBatches(log.getLocalSnapshot(), outputId).stream()
                    .mapToLong(MessageBatch::checkpointId)
                    .reduce(-1, Math::max));
    long batchCount =
        Outbox.listBatches(snapshot, sink.getId()).stream()
            .filter(batch -> batch.checkpointId() <= lastCheckpointId)
            .count();
    if (batchCount > 0) {
      pendingOutputId = sink.getId();
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot drop sink %1$s because it has not published the messages of %2$d checkpoints; commit %3$s and wait until its unpublished_checkpoints in system.streams is 0, or discard them with DROP SINK %1$s FORCE"
              .formatted(
                  sink.sinkName(),
                  batchCount,
                  sink.status() == StreamOutput.Status.FAILED
                      ? "RESUME JOB and PAUSE JOB"
                      : "PAUSE JOB"));
    }
  }

  /** Blocks, and returns true once the messages that have failed the last check are published. */
  boolean waitForPublication(Cancellation cancellation) {
    String outputId = pendingOutputId;
    pendingOutputId = null;
    if (outputId == null || roundCounts.add(outputId, 1) >= MAX_ROUND_COUNT) {
      return false;
    }
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    List<MessageBatch> batches = Outbox.listBatches(snapshot, outputId);
    while (!Collections.disjoint(batches, Outbox.listBatches(snapshot, outputId))) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0
          || snapshot.get(StreamCatalog.OUTPUTS, outputId).orElseThrow().status()
              == StreamOutput.Status.FAILED) {
        return false;
      }
      cancellation.waitFor(
          log.watchChange(snapshot.getIndex())
              .completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS));
      snapshot = log.getLocalSnapshot();
    }
    return true;
  }
}

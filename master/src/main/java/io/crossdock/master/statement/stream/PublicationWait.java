package io.crossdock.master.statement.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.protocol.stream.MessageBatch;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a drop pause its Kafka sinks, and wait until they have published their committed messages. A
 * staged change must not wait itself, because its commit holds up those of the checkpoints. Not
 * thread-safe.
 */
final class PublicationWait {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Bounds the attempts of a transaction whose snapshot does not show the publication. */
  private static final int MAX_ROUND_COUNT = 3;

  /** The error of a sink that a drop has paused. PAUSE JOB removes it, so that pause stays. */
  private static final String PAUSE_CAUSE = "paused for DROP SINK";

  private final MetadataLog log;
  private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
  private final Multiset<String> roundCounts = HashMultiset.create();

  private final Set<String> pausedIds = new HashSet<>();
  private @Nullable String pendingOutputId;

  PublicationWait(MetadataLog log) {
    this.log = log;
  }

  /** Throws 55000 if Kafka may lack messages that {@code sink} has committed, or can commit. */
  void checkPublished(MetadataSnapshot snapshot, StreamOutput sink) {
    int batchCount = Outbox.listBatches(snapshot, sink.getId()).size();
    if (batchCount > 0
        || (!roundCounts.contains(sink.getId())
            && snapshot
                .get(StreamCatalog.OUTPUTS, sink.getId())
                .filter(StreamOutput::isRunning)
                .isPresent())) {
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
    pauseSink(outputId);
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

  private void pauseSink(String outputId) {
    log.update(transaction ->
        transaction
            .get(StreamCatalog.OUTPUTS, outputId)
            .filter(StreamOutput::isRunning)
            .ifPresent(sink -> {
              pausedIds.add(outputId);
              putSink(transaction, sink.withStatus(StreamOutput.Status.PAUSED, PAUSE_CAUSE));
            }));
  }

  /** Resumes the sinks that this drop has paused, because it will not commit. Blocks. */
  void resumeSinks() {
    if (pausedIds.isEmpty()) {
      return;
    }
    Consumer<MetadataTransaction> resumption =
        transaction ->
            pausedIds.stream()
                .flatMap(outputId -> transaction.get(StreamCatalog.OUTPUTS, outputId).stream())
                .filter(sink -> PAUSE_CAUSE.equals(sink.error()))
                .forEach(sink ->
                    putSink(transaction, sink.withStatus(StreamOutput.Status.RUNNING, null)));
    try {
      log.update(resumption);
    } catch (QueryException _) {
      BackgroundUpdates.startUpdates(log, List.of(resumption));
    }
  }

  private static void putSink(MetadataTransaction transaction, StreamOutput sink) {
    transaction.put(StreamCatalog.OUTPUTS, sink.getId(), sink);
  }
}

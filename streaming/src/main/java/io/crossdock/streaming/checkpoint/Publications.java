package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.job.RestoreHold;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.MessageBatch;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the publication of the committed messages of the Kafka sinks of one deployment. A sink
 * has one publication at a time. No checkpoint waits for it, and one that fails or stalls is
 * repeated on the next worker, whose producer fences the previous one. Not thread-safe.
 */
final class Publications {
  /**
   * A sink with this many unpublished checkpoints takes no input, which bounds the masters'
   * metadata.
   */
  private static final int MAX_BATCH_COUNT = 128;

  /** A publication has stalled after this time without a transaction. */
  static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(30);

  /** Each timeout doubles the next, because a large batch is sorted before its first message. */
  private static final int MAX_TIMEOUT_DOUBLINGS = 7;

  private static final class Sink {
    final OutputSpec spec;
    final boolean isSuspended;
    int attempt;
    long publishedId;

    /** The last batch of the running publication, or null if none runs. */
    @Nullable Long pendingId;

    long startMillis;
    long progressMillis;
    int timeoutDoublings;

    Sink(OutputSpec spec, boolean isSuspended) {
      this.spec = spec;
      this.isSuspended = isSuspended;
    }

    void endAttempt() {
      attempt++;
      pendingId = null;
    }
  }

  private final Map<String, Sink> sinks = new TreeMap<>();

  /**
   * {@code outputs} are all members of the deployment, because a paused sink publishes what it has
   * committed.
   */
  Publications(MetadataSnapshot snapshot, List<StreamOutput> outputs) {
    for (StreamOutput output : outputs) {
      if (output.spec().topic() != null && output.status() != StreamOutput.Status.FAILED) {
        int batchCount = Outbox.listBatches(snapshot, output.getId()).size();
        if (output.isRunning()
            || (batchCount > 0 && !RestoreHold.isHeld(snapshot, output.getId()))) {
          sinks.put(
              output.getId(),
              new Sink(output.spec(), !output.isRunning() || batchCount >= MAX_BATCH_COUNT));
        }
      }
    }
  }

  boolean isEmpty() {
    return sinks.isEmpty();
  }

  /** Returns true if {@code output} only publishes in this deployment. */
  boolean isSuspended(StreamOutput output) {
    Sink sink = sinks.get(output.getId());
    return sink != null && sink.isSuspended;
  }

  /** Returns true if a sink must be suspended, or a suspended one has nothing left to publish. */
  boolean needsRestart(MetadataSnapshot snapshot) {
    return sinks.values().stream()
        .anyMatch(sink -> {
          int batchCount = Outbox.listBatches(snapshot, sink.spec.outputId()).size();
          return sink.isSuspended ? batchCount == 0 : batchCount >= MAX_BATCH_COUNT;
        });
  }

  /** Adds the messages of {@code checkpoint} to the log, and removes the published ones. */
  void writeBatches(
      MetadataTransaction transaction, PendingCheckpoint checkpoint, Set<String> staleIds) {
    Maps.filterKeys(sinks, outputId -> !staleIds.contains(outputId))
        .forEach((outputId, sink) -> {
          Outbox.removeBatches(transaction, outputId, sink.publishedId);
          List<FileSplit> files =
              checkpoint.getAppends().stream()
                  .filter(appended -> appended.outputId().equals(outputId))
                  .flatMap(appended -> appended.dataFiles().stream())
                  .map(file ->
                      FileSplit.ofFile(file.path(), file.sizeBytes(), file.rowCount(), null))
                  .toList();
          if (!files.isEmpty()) {
            Outbox.addBatch(
                transaction,
                outputId,
                new MessageBatch(checkpoint.getId(), files, /* startsWithTombstones= */ true));
          }
        });
  }

  /** Gives up the publications that have stalled, and returns the ids of their outputs. */
  List<String> endStalledAttempts(long nowMillis) {
    List<String> outputIds = new ArrayList<>();
    sinks.forEach((outputId, sink) -> {
      if (sink.pendingId != null
          && nowMillis - sink.progressMillis
              >= INITIAL_TIMEOUT.toMillis() << sink.timeoutDoublings) {
        sink.timeoutDoublings = Math.min(MAX_TIMEOUT_DOUBLINGS, sink.timeoutDoublings + 1);
        sink.endAttempt();
        outputIds.add(outputId);
      }
    });
    return outputIds;
  }

  /** Starts a publication for each idle sink that has batches in {@code snapshot}. */
  void startPublications(
      DeploymentId deployment,
      MetadataSnapshot snapshot,
      List<NodeAddress> workers,
      BiConsumer<NodeAddress, StreamCommand> sender,
      long nowMillis) {
    sinks.forEach((outputId, sink) -> {
      List<MessageBatch> batches = Outbox.listBatches(snapshot, outputId);
      if (sink.pendingId == null && !batches.isEmpty()) {
        sink.pendingId = batches.getLast().checkpointId();
        sink.startMillis = nowMillis;
        sink.progressMillis = nowMillis;
        sender.accept(
            selectWorker(deployment, sink, workers),
            new StreamCommand.PublishMessages(
                deployment.job(),
                deployment.number(),
                outputId,
                sink.attempt,
                requireNonNull(sink.spec.topic()),
                sink.spec.plan().context(),
                Outbox.getPublishedId(snapshot, outputId),
                batches));
      }
    });
  }

  /** Returns false for the report of an earlier attempt, which has no effect. */
  boolean recordSuccess(StreamReport.MessagesPublished report, long nowMillis) {
    Sink sink = requireNonNull(sinks.get(report.outputId()));
    if (report.attempt() != sink.attempt) {
      return false;
    }
    sink.progressMillis = nowMillis;
    sink.publishedId = Math.max(sink.publishedId, report.checkpointId());
    if (sink.pendingId != null && report.checkpointId() >= sink.pendingId) {
      sink.pendingId = null;
      if (nowMillis - sink.startMillis < INITIAL_TIMEOUT.toMillis() / 2) {
        sink.timeoutDoublings = Math.max(0, sink.timeoutDoublings - 1);
      }
    }
    return true;
  }

  /** Returns false for the report of an earlier attempt, whose producer has been fenced. */
  boolean recordFailure(StreamReport.PublicationFailed report) {
    Sink sink = requireNonNull(sinks.get(report.outputId()));
    if (report.attempt() != sink.attempt) {
      return false;
    }
    sink.endAttempt();
    return true;
  }

  /** Each attempt and each restart takes the next worker, so that no worker alone fails a sink. */
  private static NodeAddress selectWorker(
      DeploymentId deployment, Sink sink, List<NodeAddress> workers) {
    long number =
        sink.spec.outputId().hashCode()
            + deployment.job().epoch()
            + deployment.number()
            + sink.attempt;
    return workers.get(Math.floorMod(number, workers.size()));
  }
}

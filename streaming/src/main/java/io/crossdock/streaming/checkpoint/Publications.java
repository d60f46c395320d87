package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.ClusterVersion;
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
import io.crossdock.rpc.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Schedules the publication of the committed messages of the Kafka sinks of one deployment. A sink
 * has one publication at a time. No checkpoint waits for it, and one that fails is repeated on the
 * next worker. Not thread-safe.
 */
final class Publications {
  /**
   * A sink with this many unpublished checkpoints takes no input, which bounds the masters'
   * metadata.
   */
  private static final int MAX_BATCH_COUNT = 128;

  private static final class Sink {
    final OutputSpec spec;
    final boolean isSuspended;
    int workerNumber;
    long publishedId;
    boolean isPublishing;

    Sink(OutputSpec spec, boolean isSuspended) {
      this.spec = spec;
      this.isSuspended = isSuspended;
      workerNumber = spec.outputId().hashCode();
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
                new MessageBatch(
                    checkpoint.getId(),
                    files,
                    ClusterVersion.getVersion(transaction.getSnapshot())
                        >= VersionRange.VERSION_5));
          }
        });
  }

  /** Starts a publication for each idle sink that has batches in {@code snapshot}. */
  void startPublications(
      DeploymentId deployment,
      MetadataSnapshot snapshot,
      List<NodeAddress> workers,
      BiConsumer<NodeAddress, StreamCommand> sender) {
    sinks.forEach((outputId, sink) -> {
      List<MessageBatch> batches = Outbox.listBatches(snapshot, outputId);
      if (!sink.isPublishing && !batches.isEmpty()) {
        sink.isPublishing = true;
        sender.accept(
            workers.get(Math.floorMod(sink.workerNumber, workers.size())),
            new StreamCommand.PublishMessages(
                deployment.job(),
                deployment.number(),
                outputId,
                requireNonNull(sink.spec.topic()),
                sink.spec.plan().context(),
                Outbox.getPublishedId(snapshot, outputId),
                batches));
      }
    });
  }

  void recordSuccess(StreamReport.MessagesPublished report) {
    Sink sink = requireNonNull(sinks.get(report.outputId()));
    sink.isPublishing = false;
    sink.publishedId = report.checkpointId();
  }

  void recordFailure(String outputId) {
    Sink sink = requireNonNull(sinks.get(outputId));
    sink.isPublishing = false;
    sink.workerNumber++;
  }
}

package io.crossdock.protocol.stream;

import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A message from a stream task to its coordinator. Every file that it names is durable, in the blob
 * store or on two workers.
 */
public sealed interface StreamReport {
  DeploymentId deployment();

  /** A task's part of a checkpoint. */
  sealed interface Acknowledgement extends StreamReport {
    long checkpointId();

    List<AppendedFiles> appends();

    /** Returns the CPU time of the task since its previous acknowledgement. */
    long cpuNanos();

    TaskPhases phases();
  }

  /**
   * The source tasks of one worker have sent a deployment's barriers and written its files. The
   * event count and CPU time of a shared task are in the report of only one deployment.
   *
   * @param reachability by source id, whether Kafka answered the latest request of the task, if one
   *     has ended
   * @param recordMillis the Kafka timestamp of a recent record of the interval, or -1
   * @param firstUnloadedId the first interval whose joined tables are still to be read, or {@link
   *     Long#MAX_VALUE}
   */
  record SourceCheckpointed(
      DeploymentId deployment,
      long checkpointId,
      int workerIndex,
      List<OutputProgress> outputs,
      List<AppendedFiles> appends,
      Map<String, Boolean> reachability,
      long recordMillis,
      long firstUnloadedId,
      long eventCount,
      long cpuNanos,
      TaskPhases phases)
      implements Acknowledgement {
    public SourceCheckpointed withoutProgressOf(Set<String> outputIds) {
      return new SourceCheckpointed(
          deployment,
          checkpointId,
          workerIndex,
          outputs.stream().filter(progress -> !outputIds.contains(progress.outputId())).toList(),
          appends,
          reachability,
          recordMillis,
          firstUnloadedId,
          eventCount,
          cpuNanos,
          phases);
    }

    /** Returns the report of a deployment, given one for each of its outputs and sources. */
    public static SourceCheckpointed combineParts(
        DeploymentId deployment,
        long checkpointId,
        int workerIndex,
        List<SourceCheckpointed> parts) {
      Map<String, Boolean> reachability = new HashMap<>();
      for (SourceCheckpointed part : parts) {
        part.reachability.forEach((sourceId, isReachable) ->
            reachability.merge(sourceId, isReachable, Boolean::logicalAnd));
      }
      return new SourceCheckpointed(
          deployment,
          checkpointId,
          workerIndex,
          parts.stream().flatMap(part -> part.outputs.stream()).toList(),
          parts.stream().flatMap(part -> part.appends.stream()).toList(),
          reachability,
          parts.stream().mapToLong(SourceCheckpointed::recordMillis).reduce(-1, Math::max),
          parts.stream()
              .mapToLong(SourceCheckpointed::firstUnloadedId)
              .reduce(Long.MAX_VALUE, Math::min),
          parts.stream().mapToLong(SourceCheckpointed::eventCount).sum(),
          parts.stream().mapToLong(SourceCheckpointed::cpuNanos).sum(),
          TaskPhases.findLongest(parts));
    }
  }

  /**
   * The progress of one output in the task's partitions of one source.
   *
   * @param watermarkMicros the lowest watermark of these partitions, or {@link Long#MAX_VALUE} if
   *     there are none or the source has no watermark
   * @param highestEventMicros the highest event time of these partitions; null if the source has no
   *     watermark, or the worker has an earlier release
   * @param syncMillis for a source with a primary key, the time from which Kafka must retain the
   *     tombstones of these partitions; null if the output has no rows of them
   * @param tombstoneDeadlineMillis the time until which Kafka retains them, by the least {@code
   *     delete.retention.ms} since {@code syncMillis}; null if that is unknown
   * @param partitionCount the partitions of the topic that the worker knows; null like {@code
   *     highestEventMicros}
   */
  record OutputProgress(
      String outputId,
      String sourceId,
      SourceOffsets offsets,
      long watermarkMicros,
      @Nullable Long highestEventMicros,
      @Nullable Long syncMillis,
      @Nullable Long tombstoneDeadlineMillis,
      @Nullable Integer partitionCount,
      long cpuNanos) {
    public OutputProgress(
        String outputId,
        String sourceId,
        SourceOffsets offsets,
        long watermarkMicros,
        @Nullable Long highestEventMicros,
        @Nullable Long syncMillis,
        @Nullable Long tombstoneDeadlineMillis,
        @Nullable Integer partitionCount) {
      this(
          outputId,
          sourceId,
          offsets,
          watermarkMicros,
          highestEventMicros,
          syncMillis,
          tombstoneDeadlineMillis,
          partitionCount,
          0);
    }

    /** {@code nanos} is the output's part of the CPU time of its source task. */
    public OutputProgress withCpuNanos(long nanos) {
      return new OutputProgress(
          outputId,
          sourceId,
          offsets,
          watermarkMicros,
          highestEventMicros,
          syncMillis,
          tombstoneDeadlineMillis,
          partitionCount,
          nanos);
    }
  }

  /**
   * What one stage of one task has appended in an interval.
   *
   * @param retractedErrorFiles have the rows that the checkpoint removes from the error table
   */
  record AppendedFiles(
      String outputId,
      List<WrittenFile> dataFiles,
      List<WrittenFile> errorFiles,
      List<WrittenFile> retractedErrorFiles) {
    public AppendedFiles {
      // A worker of an earlier release sends none.
      retractedErrorFiles = Objects.requireNonNullElse(retractedErrorFiles, List.of());
    }
  }

  /** A keyed task has written its snapshot and its changes to the view. */
  record KeyGroupCheckpointed(
      DeploymentId deployment,
      long checkpointId,
      KeyGroupId task,
      StateChanges changes,
      List<AppendedFiles> appends,
      long alignmentNanos,
      long maxBufferedBytes,
      long cpuNanos,
      TaskPhases phases)
      implements Acknowledgement {
    /** Returns the time from the aligned barrier until the files were durable. */
    public long snapshotNanos() {
      return phases.computeNanos() + phases.writeNanos();
    }
  }

  /**
   * The changes of one key group in one checkpoint.
   *
   * @param obsoletePaths the blobs that neither the state nor a table references any more
   */
  record StateChanges(
      List<StateFileManifest> updatedFiles,
      List<String> removedFileNames,
      List<String> removedRangeIds,
      List<String> obsoletePaths,
      FileChanges dataChanges,
      FileChanges errorChanges,
      long snapshotBytes) {}

  /**
   * A keyed task is still working on a long checkpoint, such as the first after a large restore.
   */
  record CheckpointProgressed(DeploymentId deployment, KeyGroupId task) implements StreamReport {}

  /** A keyed task has waited seconds for one read or write. It is repeated while that lasts. */
  record KeyGroupBlocked(DeploymentId deployment, KeyGroupId task) implements StreamReport {}

  /** The result of a compaction: its files, or {@code error}. */
  record FilesCompacted(
      DeploymentId deployment, long compactionId, List<WrittenFile> files, @Nullable String error)
      implements StreamReport {}

  /**
   * Follows each transaction of a sink. Kafka has all its batches up to {@code checkpointId}, and
   * can have a part of the next.
   */
  record MessagesPublished(DeploymentId deployment, String outputId, int attempt, long checkpointId)
      implements StreamReport {}

  /** A publication has failed, and can have taken effect in part. */
  record PublicationFailed(
      DeploymentId deployment, String outputId, int attempt, SqlState sqlState, String message)
      implements StreamReport {}

  /**
   * A task has stopped.
   *
   * @param outputIds the outputs that caused the failure, if known
   * @param loadCheckpointId the interval whose joined tables failed to load, if that is the cause
   * @param unreachableWorker the receiver of a closed channel, if that is the cause
   */
  record TaskFailed(
      DeploymentId deployment,
      int workerIndex,
      List<String> outputIds,
      SqlState sqlState,
      String message,
      @Nullable Long loadCheckpointId,
      @Nullable NodeAddress unreachableWorker)
      implements StreamReport {}
}

package io.crossdock.protocol.stream;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a coordinator. A worker ignores it if it has seen a higher epoch of the job. */
public sealed interface StreamCommand {
  JobEpoch job();

  /**
   * Replaces the job's tasks. They report on the connection of this message, and stop when it
   * closes.
   *
   * @param sources by relation id
   * @param workers the workers of the job, which divide the partitions of each source
   * @param workerIndex the receiver's index in {@code workers}
   * @param packPrefix with a checkpoint id, the directory of the packs of small files; null if
   *     there are none
   * @param clusterVersion that of the epoch's start; 0 from a master of an earlier release
   */
  record Deploy(
      JobEpoch job,
      Map<String, SourceDefinition> sources,
      List<NodeAddress> workers,
      int workerIndex,
      List<OutputState> outputs,
      CheckpointInterval interval,
      @Nullable String packPrefix,
      int clusterVersion)
      implements StreamCommand {
    /**
     * Returns the index of the worker that reads a partition. Each source starts at another worker.
     */
    public int getReaderIndex(String sourceId, int partitionId) {
      int sourceIndex =
          (int) sources.keySet().stream().filter(id -> id.compareTo(sourceId) < 0).count();
      return (sourceIndex + partitionId) % workers.size();
    }
  }

  /**
   * An output as of the last completed checkpoint.
   *
   * @param offsets by source id
   * @param keyGroupWorkers by stage id, the index of the worker of each key group
   * @param state that of the receiver's key groups
   * @param viewScans what the receiver reads before the first barrier
   * @param isRewriting whether the output's tasks run one step, and acknowledge the first
   *     checkpoint. It takes no events in this epoch, and only the changes of views that are
   *     rewriting too, from cluster version 5 on
   * @param syncMillis the earliest {@link StreamReport.OutputProgress#syncMillis}, if there is one
   * @param tombstoneDeadlineMillis likewise
   */
  record OutputState(
      OutputSpec spec,
      Map<String, SourceOffsets> offsets,
      Map<Integer, List<Integer>> keyGroupWorkers,
      StoredState state,
      List<ViewScan> viewScans,
      boolean isRewriting,
      @Nullable Long syncMillis,
      @Nullable Long tombstoneDeadlineMillis) {}

  /**
   * Ends the current interval with a barrier. Sent only after the previous checkpoint has
   * completed.
   */
  record TriggerCheckpoint(JobEpoch job, long checkpointId, CheckpointInterval nextInterval)
      implements StreamCommand {}

  /**
   * Rewrites each list of {@code fileGroups}, whose files are in one table partition, as one file.
   */
  record CompactFiles(
      JobEpoch job, long compactionId, WriteTarget target, List<List<FileSplit>> fileGroups)
      implements StreamCommand {}

  /**
   * Publishes all batches of a Kafka sink that are in the log, except what Kafka already has. Sent
   * only after the previous command's report.
   *
   * @param publishedId the checkpoint of the last batch that has left the log, or 0
   */
  record PublishMessages(
      JobEpoch job,
      String outputId,
      TopicTarget topic,
      EvaluationContext context,
      long publishedId,
      List<MessageBatch> batches)
      implements StreamCommand {}

  /**
   * Stops the tasks of this and every earlier epoch.
   *
   * @param deletesLocalSnapshots true if the next epoch does not use the worker
   */
  record Stop(JobEpoch job, boolean deletesLocalSnapshots) implements StreamCommand {}
}

package io.crossdock.protocol.stream;

import io.crossdock.plan.CpuShare;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.protocol.stream.StagingMessages.StageFiles;
import io.crossdock.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a coordinator. A worker ignores it if it has seen a higher epoch of the job. */
public sealed interface StreamCommand {
  JobEpoch job();

  /**
   * Adds tasks, after stopping those of earlier epochs. They report on the connection of this
   * message, and stop when it closes.
   */
  record StartDeployments(JobEpoch job, List<Deploy> deployments) implements StreamCommand {}

  /**
   * Stops the tasks of one deployment.
   *
   * @param stoppedOutputIds the outputs that do not start again, whose local state is deleted
   */
  record StopDeployment(JobEpoch job, int deploymentNumber, List<String> stoppedOutputIds)
      implements StreamCommand {}

  /**
   * One worker's part of a deployment.
   *
   * @param isAttached see {@link Barrier}
   * @param sources by relation id
   * @param firstReaderIndexes by source id, the worker index of partition 0. Constant in an epoch
   * @param workers the workers of the job, which divide the partitions of each source
   * @param workerIndex the receiver's index in {@code workers}
   * @param packPrefix with a pack id, the directory of the packs of small files; null if there are
   *     none
   * @param stagesFiles whether files become durable through {@link StageFiles}
   */
  record Deploy(
      DeploymentId id,
      boolean isAttached,
      Map<String, SourceDefinition> sources,
      Map<String, Integer> firstReaderIndexes,
      List<NodeAddress> workers,
      int workerIndex,
      List<OutputState> outputs,
      CheckpointInterval interval,
      @Nullable String packPrefix,
      boolean stagesFiles) {
    /** Returns the index of the worker that reads a partition. */
    public int getReaderIndex(String sourceId, int partitionId) {
      return (firstReaderIndexes.getOrDefault(sourceId, 0) + partitionId) % workers.size();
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
   *     checkpoint. It takes no events in this deployment, and only the changes of views that are
   *     rewriting too, from cluster version 5 on
   * @param syncMillis the earliest {@link StreamReport.OutputProgress#syncMillis}, if there is one
   * @param tombstoneDeadlineMillis likewise
   * @param cpuShare that of the owner's resource group
   */
  record OutputState(
      OutputSpec spec,
      Map<String, SourceOffsets> offsets,
      Map<Integer, List<Integer>> keyGroupWorkers,
      StoredState state,
      List<ViewScan> viewScans,
      boolean isRewriting,
      @Nullable Long syncMillis,
      @Nullable Long tombstoneDeadlineMillis,
      CpuShare cpuShare,
      boolean isSink) {}

  /**
   * Ends the current interval of some deployments, at the same offsets if they share a reader. A
   * deployment gets a barrier only after its previous checkpoint has committed.
   */
  record TriggerCheckpoint(JobEpoch job, List<Barrier> barriers) implements StreamCommand {}

  /**
   * The end of one deployment's interval.
   *
   * @param isAttached whether the others should wait through a short delay of it
   */
  record Barrier(
      int deploymentNumber,
      long checkpointId,
      CheckpointInterval nextInterval,
      boolean isAttached) {}

  /**
   * Rewrites each list of {@code fileGroups}, whose files are in one table partition, as one file.
   */
  record CompactFiles(
      JobEpoch job,
      int deploymentNumber,
      long compactionId,
      WriteTarget target,
      List<List<FileSplit>> fileGroups)
      implements StreamCommand {}

  /**
   * Publishes all batches of a Kafka sink that are in the log, except what Kafka already has. Sent
   * only after the previous command of the same attempt has finished.
   *
   * @param attempt increases after a failure or timeout, and replaces the worker's publisher
   * @param publishedId the checkpoint of the last batch that has left the log, or 0
   */
  record PublishMessages(
      JobEpoch job,
      int deploymentNumber,
      String outputId,
      int attempt,
      TopicTarget topic,
      EvaluationContext context,
      long publishedId,
      List<MessageBatch> batches)
      implements StreamCommand {}

  /** No log entry needs the worker's staged batches below {@code count}, nor their copies. */
  record ReleaseBatches(JobEpoch job, long count) implements StreamCommand {}

  /**
   * Stops the tasks of this and every earlier epoch.
   *
   * @param deletesLocalSnapshots true if the next epoch does not use the worker
   */
  record Stop(JobEpoch job, boolean deletesLocalSnapshots) implements StreamCommand {}
}

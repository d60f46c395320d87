package io.crossdock.protocol.stream;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.rpc.NodeAddress;
import java.util.List;

/** A message from a coordinator. A worker ignores it if it has seen a higher epoch of the job. */
public sealed interface StreamCommand {
  JobEpoch job();

  /**
   * Replaces the job's tasks. They report on the connection of this message, and stop when it
   * closes.
   *
   * @param workers the workers of the job. Worker {@code i} reads the partitions whose id is {@code
   *     i} modulo their count
   * @param workerIndex the receiver's index in {@code workers}
   */
  record Deploy(
      JobEpoch job,
      SourceDefinition source,
      List<NodeAddress> workers,
      int workerIndex,
      List<OutputState> outputs,
      CheckpointInterval interval)
      implements StreamCommand {}

  /**
   * An output as of the last completed checkpoint.
   *
   * @param keyGroupWorkers the index of the worker of each key group
   * @param state that of the receiver's key groups
   * @param isRewriting whether the view takes no events in this epoch. Each of its key groups
   *     acknowledges the first checkpoint once it has rewritten its state
   */
  record OutputState(
      OutputSpec spec,
      SourceOffsets offsets,
      List<Integer> keyGroupWorkers,
      StoredState state,
      boolean isRewriting) {}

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
   * Stops the tasks of this and every earlier epoch.
   *
   * @param deletesLocalSnapshots true if the next epoch does not use the worker
   */
  record Stop(JobEpoch job, boolean deletesLocalSnapshots) implements StreamCommand {}
}

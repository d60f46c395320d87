package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StoredState;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.streaming.placement.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of an epoch whose tasks have been deployed.
 *
 * @param maxWorkerCount the most workers that the job can use
 * @param keyGroupWorkers the index in {@code workers} of each key group
 */
record Deployment(
    List<StreamOutput> outputs,
    List<NodeAddress> workers,
    int maxWorkerCount,
    Map<KeyGroupId, Integer> keyGroupWorkers,
    long intervalMillis,
    JoinedTableTracker joinedTables,
    CompactionScheduler compactions,
    StateRewrites rewrites,
    ViewReaders views,
    TableReaders tableReaders,
    Publications publications)
    implements AutoCloseable {
  /** Places the tasks of an epoch, and pins the table versions that they read. */
  static Deployment create(
      JobEpoch job,
      CheckpointLog.EpochStart epochStart,
      List<NodeAddress> usableWorkers,
      MetadataLog log,
      StreamTables tables,
      JobHistory history,
      long nowMillis) {
    List<StreamOutput> outputs = epochStart.outputs();
    DependencyChecks.checkOutputs(epochStart.snapshot(), outputs);
    int maxWorkerCount =
        Math.max(
            epochStart.sources().values().stream()
                .mapToInt(StreamOptions::getParallelism)
                .max()
                .orElse(1),
            outputs.stream().mapToInt(output -> output.spec().keyGroupCount()).max().orElse(0));
    List<NodeAddress> workers = Placement.selectWorkers(job.jobId(), usableWorkers, maxWorkerCount);
    Map<KeyGroupId, Integer> keyGroupWorkers =
        history.assignTasks(outputs.stream().map(StreamOutput::spec).toList(), workers);
    keyGroupWorkers.putAll(epochStart.views().assignTasks(workers.size()));
    keyGroupWorkers.putAll(epochStart.tableReaders().assignTasks(workers.size()));
    long intervalMillis =
        StreamJobs.getCheckpointInterval(epochStart.snapshot(), job.jobId()).toMillis();
    Deployment deployment =
        new Deployment(
            outputs,
            workers,
            maxWorkerCount,
            keyGroupWorkers,
            intervalMillis,
            new JoinedTableTracker(
                log,
                tables,
                outputs.stream()
                    .filter(output -> !epochStart.rewrites().containsKey(output.getId()))
                    .toList()),
            new CompactionScheduler(log, tables, job, epochStart),
            new StateRewrites(epochStart.rewrites(), keyGroupWorkers, nowMillis),
            epochStart.views(),
            epochStart.tableReaders(),
            epochStart.publications());
    epochStart.views().pinVersions();
    return deployment;
  }

  CheckpointInterval buildInterval(
      MetadataLog log, long checkpointId, long retentionMicros, long confirmedMicros) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    return new CheckpointInterval(
        checkpointId,
        retentionMicros,
        Watermarks.readClocks(snapshot, outputs, retentionMicros, confirmedMicros),
        Watermarks.readWatermarks(snapshot, outputs),
        Watermarks.readHighestEventTimes(snapshot, outputs),
        joinedTables.findChangedTables(checkpointId),
        tableReaders.planInterval(log, checkpointId, rewrites.getOutputIds()));
  }

  /** Returns the command of each worker. */
  List<StreamCommand.Deploy> buildCommands(
      JobEpoch job,
      CheckpointLog.EpochStart start,
      CheckpointInterval interval,
      @Nullable String packPrefix) {
    List<List<StreamCommand.OutputState>> outputStates =
        outputs.stream().map(output -> buildOutputStates(start.snapshot(), output)).toList();
    return IntStream.range(0, workers.size())
        .mapToObj(index ->
            new StreamCommand.Deploy(
                job,
                start.sources(),
                workers,
                index,
                outputStates.stream().map(states -> states.get(index)).toList(),
                interval,
                packPrefix,
                ClusterVersion.getVersion(start.snapshot())))
        .toList();
  }

  @Override
  public void close() {
    joinedTables.close();
    views.close();
    tableReaders.close();
  }

  /** Returns the outputs whose work a checkpoint would commit now. */
  List<StreamOutput> listCommittingOutputs() {
    return rewrites.getResults().isEmpty()
        ? outputs.stream()
            .filter(output -> !rewrites.getOutputIds().contains(output.getId()))
            .toList()
        : outputs;
  }

  /** Returns true if the job should leave a worker, or can use more of {@code usableWorkers}. */
  boolean isOutdated(List<NodeAddress> usableWorkers) {
    return Math.min(maxWorkerCount, usableWorkers.size()) > workers.size()
        || !new HashSet<>(usableWorkers).containsAll(workers);
  }

  /** Returns what each worker needs to restore {@code output}. */
  private List<StreamCommand.OutputState> buildOutputStates(
      MetadataSnapshot snapshot, StreamOutput output) {
    if (StreamCatalog.findRelationById(snapshot, output.tableId()).isEmpty()) {
      throw new OutputFailedException(output.getId(), "the target table was dropped");
    }
    OutputSpec spec = output.spec();
    Map<Integer, List<Integer>> workersByStage = new TreeMap<>();
    keyGroupWorkers.forEach((task, workerIndex) -> {
      if (task.outputId().equals(output.getId())) {
        workersByStage.computeIfAbsent(task.stageId(), _ -> new ArrayList<>()).add(workerIndex);
      }
    });
    StoredState state =
        new StoredState(
            List.copyOf(
                StreamCatalog.listState(snapshot, StreamCatalog.STATE_FILES, output.getId())
                    .values()),
            List.copyOf(
                StreamCatalog.listState(snapshot, StreamCatalog.RANGES, output.getId()).values()));
    Map<String, SourceOffsets> offsets =
        Maps.toMap(
            spec.sourceIds(),
            sourceId -> StreamCatalog.getOffsets(snapshot, output.getInput(sourceId)));
    List<StreamCommand.OutputState> states = new ArrayList<>();
    for (int i = 0; i < workers.size(); i++) {
      int workerIndex = i;
      StoredState local = new StoredState(new ArrayList<>(), new ArrayList<>());
      for (StreamStage stage : spec.plan().listStages(StageHead.Keyed.class)) {
        List<Integer> workerIndexes = requireNonNull(workersByStage.get(stage.id()));
        StoredState part =
            state.selectKeyGroups(
                spec, stage, keyGroup -> workerIndexes.get(keyGroup) == workerIndex);
        local.files().addAll(part.files());
        local.ranges().addAll(part.ranges());
      }
      states.add(
          new StreamCommand.OutputState(
              spec,
              offsets,
              workersByStage,
              local,
              views.selectScans(output.getId(), i, workers.size()),
              rewrites.getOutputIds().contains(output.getId()),
              Watermarks.findMillis(snapshot, StreamCatalog.buildSyncTimeKey(output.getId())),
              Watermarks.findMillis(
                  snapshot, StreamCatalog.buildTombstoneDeadlineKey(output.getId()))));
    }
    return states;
  }

  /** Returns a number that is higher for a task than for all tasks whose barrier it awaits. */
  int getStageDepth(KeyGroupId task) {
    StreamPlan plan = getPlan(task.outputId());
    return countAncestorStages(plan) + plan.stages().indexOf(plan.getStage(task.stageId()));
  }

  private int countAncestorStages(StreamPlan plan) {
    return plan.listViewIds().stream()
        .map(this::getPlan)
        .mapToInt(view -> view.stages().size() + countAncestorStages(view))
        .max()
        .orElse(0);
  }

  /** Returns a plan without stages for an output that is not running. */
  private StreamPlan getPlan(String outputId) {
    return outputs.stream()
        .filter(output -> output.getId().equals(outputId))
        .map(output -> output.spec().plan())
        .findFirst()
        .orElseGet(() -> new StreamPlan(List.of(), outputs.getFirst().spec().plan().context()));
  }
}

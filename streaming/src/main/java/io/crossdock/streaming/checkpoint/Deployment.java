package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.Replay;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StoredState;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one group of outputs runs, and where.
 *
 * @param keyGroupWorkers the index in {@code workers} of each key group
 * @param cpuShares by the name of each owner
 */
record Deployment(
    DeploymentId id,
    OutputGroup group,
    List<StreamOutput> outputs,
    Set<String> resetTableIds,
    List<NodeAddress> workers,
    int maxWorkerCount,
    Map<KeyGroupId, Integer> keyGroupWorkers,
    Map<String, CpuShare> cpuShares,
    JoinedTableTracker joinedTables,
    CompactionScheduler compactions,
    StateRewrites rewrites,
    ViewReaders views,
    TableReaders tableReaders,
    Publications publications)
    implements AutoCloseable {
  /**
   * Places the tasks that scan, and pins the table versions that they read.
   *
   * @param keyedWorkers the worker index of each key group of the stages with state
   */
  static Deployment create(
      DeploymentId id,
      DeploymentStart start,
      List<NodeAddress> workers,
      Map<KeyGroupId, Integer> keyedWorkers,
      MetadataLog log,
      StreamTables tables,
      long nowMillis) {
    List<StreamOutput> outputs = start.outputs();
    DependencyChecks.checkOutputs(start.snapshot(), outputs);
    Map<KeyGroupId, Integer> keyGroupWorkers = new LinkedHashMap<>(keyedWorkers);
    keyGroupWorkers.putAll(start.views().assignTasks(workers.size()));
    keyGroupWorkers.putAll(start.tableReaders().assignTasks(workers.size()));
    Deployment deployment =
        new Deployment(
            id,
            start.group(),
            outputs,
            start.resetTableIds(),
            workers,
            start.getMaxWorkerCount(),
            keyGroupWorkers,
            resolveCpuShares(start.snapshot(), outputs),
            new JoinedTableTracker(
                log,
                tables,
                outputs.stream()
                    .filter(output -> !start.rewrites().containsKey(output.getId()))
                    .toList()),
            new CompactionScheduler(log, tables, id, start),
            new StateRewrites(start.rewrites(), keyGroupWorkers, nowMillis),
            start.views(),
            start.tableReaders(),
            start.publications());
    start.views().pinVersions();
    return deployment;
  }

  private static Map<String, CpuShare> resolveCpuShares(
      MetadataView view, List<StreamOutput> outputs) {
    return Maps.toMap(
        outputs.stream().map(StreamOutput::ownerName).toList(),
        ownerName -> ResourceGroup.resolveGroup(view, ownerName).getCpuShare());
  }

  /** Returns true if an interval binds the current versions of tables. */
  boolean readsTables() {
    return joinedTables.hasTables() || tableReaders.hasTables();
  }

  /** Reads the local log, which the caller first brings up to date if {@link #readsTables}. */
  CheckpointInterval buildInterval(MetadataLog log, long checkpointId, IntervalSettings settings) {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    return new CheckpointInterval(
        checkpointId,
        settings.packId(),
        settings.retentionMicros(),
        Watermarks.readClocks(
            snapshot, outputs, settings.retentionMicros(), settings.confirmedMicros()),
        Watermarks.readWatermarks(snapshot, outputs),
        Watermarks.readHighestEventTimes(snapshot, outputs),
        joinedTables.findChangedTables(checkpointId),
        tableReaders.planInterval(log, checkpointId, rewrites.getOutputIds()));
  }

  /** The values that the intervals of all deployments take from their job. */
  record IntervalSettings(long packId, long retentionMicros, long confirmedMicros) {}

  /** Returns the part of each worker. */
  List<StreamCommand.Deploy> buildCommands(
      DeploymentStart start,
      boolean isAttached,
      Map<String, Integer> firstReaderIndexes,
      CheckpointInterval interval,
      @Nullable String packPrefix,
      boolean stagesFiles) {
    List<List<StreamCommand.OutputState>> outputStates =
        outputs.stream().map(output -> buildOutputStates(start.snapshot(), output)).toList();
    Map<String, SourceDefinition> sources = start.getSources();
    return IntStream.range(0, workers.size())
        .mapToObj(index ->
            new StreamCommand.Deploy(
                id,
                isAttached,
                sources,
                Map.copyOf(Maps.filterKeys(firstReaderIndexes, sources::containsKey)),
                workers,
                index,
                outputStates.stream().map(states -> states.get(index)).toList(),
                interval,
                packPrefix,
                stagesFiles))
        .toList();
  }

  @Override
  public void close() {
    joinedTables.close();
    views.close();
    tableReaders.close();
  }

  boolean hasRewrites() {
    return !rewrites.getOutputIds().isEmpty();
  }

  /** Returns true if the tasks must be replaced, although no output has changed. */
  boolean needsRestart(MetadataSnapshot snapshot) {
    return tableReaders.needsRestart()
        || publications.needsRestart(snapshot)
        || (!hasRewrites() && !cpuShares.equals(resolveCpuShares(snapshot, outputs)));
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
            sourceId -> Replay.getStartOffsets(snapshot, spec.jobId(), output.getInput(sourceId)));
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
                  snapshot, StreamCatalog.buildTombstoneDeadlineKey(output.getId())),
              requireNonNull(cpuShares.get(output.ownerName())),
              output.sinkName() != null));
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

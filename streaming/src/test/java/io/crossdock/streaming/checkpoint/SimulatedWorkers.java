package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A model of the tasks. Event {@code n} of a partition has the id {@code n * PARTITION_COUNT +
 * partition}. A sink appends the ids, and a key group of a view keeps the ids that it has received
 * in one segment and one data file.
 */
final class SimulatedWorkers {
  static final int PARTITION_COUNT = 5;

  /** The rows that source tasks have sent before one barrier. */
  private record BarrierKey(DeploymentId deployment, long checkpointId, String outputId) {}

  /** The tasks of one deployment on one worker. */
  private static final class Tasks {
    final StreamCommand.Deploy deploy;
    final Consumer<StreamReport> master;
    final Map<String, SourceOffsets> offsets = new HashMap<>();
    final Map<String, StateFileManifest> stateFiles = new HashMap<>();
    final Set<String> snapshotted = new HashSet<>();
    long triggeredId;

    Tasks(StreamCommand.Deploy deploy, Consumer<StreamReport> master) {
      this.deploy = deploy;
      this.master = master;
      for (StreamCommand.OutputState output : deploy.outputs()) {
        offsets.put(output.spec().outputId(), output.offsets().get(deploy.id().job().jobId()));
        output
            .state()
            .files()
            .forEach(
                file -> stateFiles.put(output.spec().outputId() + file.segment().name(), file));
      }
    }
  }

  private final SimulatedTables tables;
  private final LongSupplier logEndOffset;
  private final Table<NodeAddress, DeploymentId, Tasks> tasksByWorker = HashBasedTable.create();
  private final Map<NodeAddress, Long> minimumEpochs = new HashMap<>();
  private final Map<BarrierKey, List<List<Long>>> sentEvents = new HashMap<>();
  private final Map<String, DeploymentId> deploymentsByCheckpoint = new HashMap<>();
  private long watermarkMicros = Long.MAX_VALUE;
  private long recordMillis = -1;
  private long maxRecordCount = Integer.MAX_VALUE;

  SimulatedWorkers(SimulatedTables tables, LongSupplier logEndOffset) {
    this.tables = tables;
    this.logEndOffset = logEndOffset;
  }

  void setWatermarkMicros(long micros) {
    watermarkMicros = micros;
  }

  void setRecordMillis(long millis) {
    recordMillis = millis;
  }

  /** Limits the records of one partition in one checkpoint. */
  void setMaxRecordCount(long count) {
    maxRecordCount = count;
  }

  void crashWorker(NodeAddress worker) {
    tasksByWorker.row(worker).clear();
    minimumEpochs.remove(worker);
  }

  /** Fails a task of the view. */
  void failTask(NodeAddress worker, SqlState sqlState) {
    for (Tasks tasks : List.copyOf(tasksByWorker.row(worker).values())) {
      if (tasks.offsets.containsKey("view")) {
        tasksByWorker.remove(worker, tasks.deploy.id());
        tasks.master.accept(
            new StreamReport.TaskFailed(
                tasks.deploy.id(),
                tasks.deploy.workerIndex(),
                List.of("view"),
                sqlState,
                "injected",
                null,
                null));
      }
    }
  }

  void handleCommand(NodeAddress worker, StreamCommand command, Consumer<StreamReport> master) {
    if (command.job().epoch() < minimumEpochs.getOrDefault(worker, 0L)) {
      return;
    }
    Map<DeploymentId, Tasks> deployments = tasksByWorker.row(worker);
    switch (command) {
      case StreamCommand.Stop _ -> {
        minimumEpochs.put(worker, command.job().epoch() + 1);
        deployments.clear();
      }
      case StreamCommand.StartDeployments start -> {
        minimumEpochs.put(worker, command.job().epoch());
        deployments.keySet().removeIf(id -> !id.job().equals(command.job()));
        start
            .deployments()
            .forEach(deploy -> deployments.put(deploy.id(), new Tasks(deploy, master)));
      }
      case StreamCommand.StopDeployment stop ->
          deployments.remove(new DeploymentId(stop.job(), stop.deploymentNumber()));
      case StreamCommand.TriggerCheckpoint trigger -> {
        for (StreamCommand.Barrier barrier : trigger.barriers()) {
          DeploymentId id = new DeploymentId(trigger.job(), barrier.deploymentNumber());
          Tasks tasks = deployments.get(id);
          if (tasks != null) {
            for (String outputId : tasks.offsets.keySet()) {
              assertThat(
                      deploymentsByCheckpoint.computeIfAbsent(
                          outputId + barrier.checkpointId(), _ -> id))
                  .as("the deployment of checkpoint %d of %s", barrier.checkpointId(), outputId)
                  .isEqualTo(id);
            }
            runSource(tasks, barrier.checkpointId());
            tasksByWorker.column(id).values().forEach(this::runKeyedTasks);
          }
        }
      }
      case StreamCommand.CompactFiles compaction -> {
        DeploymentId id = new DeploymentId(compaction.job(), compaction.deploymentNumber());
        if (deployments.containsKey(id)) {
          compactFiles(id, compaction, master);
        }
      }
      default -> {}
    }
  }

  private void runSource(Tasks tasks, long checkpointId) {
    tasks.triggeredId = checkpointId;
    tasks.snapshotted.clear();
    List<StreamReport.OutputProgress> results = new ArrayList<>();
    List<StreamReport.AppendedFiles> appends = new ArrayList<>();
    for (StreamCommand.OutputState output : tasks.deploy.outputs()) {
      OutputSpec spec = output.spec();
      List<Long> eventIds = new ArrayList<>();
      Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
      for (int partition = tasks.deploy.workerIndex();
          partition < PARTITION_COUNT;
          partition += tasks.deploy.workers().size()) {
        SourceOffsets.Position position =
            requireNonNull(tasks.offsets.get(spec.outputId())).positions().get(partition);
        long startOffset = position == null ? 0 : position.nextOffset();
        long endOffset = Math.min(logEndOffset.getAsLong(), startOffset + maxRecordCount);
        for (long offset = startOffset; offset < endOffset; offset++) {
          eventIds.add(offset * PARTITION_COUNT + partition);
        }
        positions.put(partition, new SourceOffsets.Position(endOffset, 0, 0));
      }
      SourceOffsets offsets = new SourceOffsets("topic", positions);
      tasks.offsets.put(spec.outputId(), offsets);
      sentEvents
          .computeIfAbsent(
              new BarrierKey(tasks.deploy.id(), checkpointId, spec.outputId()),
              _ -> new ArrayList<>())
          .add(eventIds);
      List<WrittenFile> files =
          spec.keyGroupCount() > 0 || (spec.topic() != null && eventIds.isEmpty())
              ? List.of()
              : List.of(
                  tables.writeFile(
                      spec.getSourceDirectory(spec.table().directory(), checkpointId), eventIds));
      results.add(
          new StreamReport.OutputProgress(
              spec.outputId(),
              spec.jobId(),
              offsets,
              watermarkMicros,
              null,
              null,
              null,
              PARTITION_COUNT));
      appends.add(new StreamReport.AppendedFiles(spec.outputId(), files, List.of(), List.of()));
    }
    tasks.master.accept(
        new StreamReport.SourceCheckpointed(
            tasks.deploy.id(),
            checkpointId,
            tasks.deploy.workerIndex(),
            results,
            appends,
            Map.of(),
            recordMillis,
            Long.MAX_VALUE,
            0,
            0,
            TaskPhases.NONE));
  }

  private void runKeyedTasks(Tasks tasks) {
    for (StreamCommand.OutputState output : tasks.deploy.outputs()) {
      List<List<Long>> inputs =
          sentEvents.getOrDefault(
              new BarrierKey(tasks.deploy.id(), tasks.triggeredId, output.spec().outputId()),
              List.of());
      if (inputs.size() == tasks.deploy.workers().size()
          && tasks.snapshotted.add(output.spec().outputId())) {
        List<Integer> workerIndexes = output.keyGroupWorkers().getOrDefault(1, List.of());
        for (int keyGroup = 0; keyGroup < workerIndexes.size(); keyGroup++) {
          if (workerIndexes.get(keyGroup) == tasks.deploy.workerIndex()) {
            writeKeyGroup(tasks, output.spec(), keyGroup, inputs);
          }
        }
      }
    }
  }

  private void writeKeyGroup(Tasks tasks, OutputSpec spec, int keyGroup, List<List<Long>> inputs) {
    StateFileManifest previous = tasks.stateFiles.get(spec.outputId() + keyGroup);
    List<String> previousSegments =
        previous == null ? List.of() : List.of(previous.segment().blobLocation());
    List<Long> state = previous == null ? List.of() : tables.readFile(previousSegments.getFirst());
    if (state == null) {
      tasks.master.accept(
          new StreamReport.TaskFailed(
              tasks.deploy.id(),
              tasks.deploy.workerIndex(),
              List.of(spec.outputId()),
              SqlState.UNDEFINED_FILE,
              "a superseded epoch's segment is missing",
              null,
              null));
      return;
    }
    List<Long> eventIds =
        Stream.concat(
                state.stream(),
                inputs.stream()
                    .flatMap(List::stream)
                    .filter(id -> id % spec.keyGroupCount() == keyGroup))
            .toList();
    String location =
        tables
            .writeFile(spec.getKeyedDirectory(spec.stateDirectory(), tasks.triggeredId), eventIds)
            .path();
    WrittenFile file =
        tables.writeFile(
            spec.getKeyedDirectory(spec.table().directory(), tasks.triggeredId), eventIds);
    long hashCount = 1L << (Long.SIZE - StateKey.HASH_SHIFT);
    StateKey key = new StateKey(0, hashCount / (2L * spec.keyGroupCount()) * (2L * keyGroup + 1));
    StateFileManifest stateFile =
        new StateFileManifest(
            new StateFileManifest.Segment(
                Integer.toString(keyGroup),
                location,
                1,
                0,
                0,
                eventIds.size(),
                key,
                key.hash(),
                key.hash()),
            spec.keyGroupCount(),
            0,
            key,
            0,
            0,
            List.of(
                new StateFileManifest.RowFile(StateFileManifest.Table.DATA, file.path(), null)));
    tasks.stateFiles.put(spec.outputId() + keyGroup, stateFile);
    FileChanges changes =
        new FileChanges(
            List.of(file),
            previous == null ? List.of() : List.of(previous.rowFiles().getFirst().path()),
            List.of());
    tasks.master.accept(
        new StreamReport.KeyGroupCheckpointed(
            tasks.deploy.id(),
            tasks.triggeredId,
            new KeyGroupId(spec.outputId(), 1, keyGroup),
            new StreamReport.StateChanges(
                List.of(stateFile),
                List.of(),
                List.of(),
                previousSegments,
                changes,
                FileChanges.NONE,
                0),
            List.of(),
            0,
            0,
            0,
            TaskPhases.NONE));
  }

  private void compactFiles(
      DeploymentId id, StreamCommand.CompactFiles command, Consumer<StreamReport> master) {
    List<List<Long>> inputs =
        command.fileGroups().getFirst().stream()
            .map(file -> tables.readFile(file.path()))
            .filter(Objects::nonNull)
            .toList();
    WrittenFile merged =
        tables.writeFile(
            command.target().directory(), inputs.stream().flatMap(List::stream).toList());
    master.accept(
        new StreamReport.FilesCompacted(
            id,
            command.compactionId(),
            List.of(merged),
            inputs.size() == command.fileGroups().getFirst().size()
                ? null
                : "an input file is missing"));
  }
}

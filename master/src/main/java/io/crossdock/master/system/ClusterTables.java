package io.crossdock.master.system;

import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.raft.RaftMetadataLog;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.system.SystemTable;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.RunningTasks;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.MasterGroup;
import io.crossdock.scheduler.membership.WorkerRegistry;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code system.nodes}, {@code system.worker_counters}, {@code system.tasks} and {@code
 * system.tables}.
 */
public record ClusterTables(
    MasterConfig config, RaftMetadataLog log, MasterGroup masters, WorkerRegistry workers) {
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(2);
  private static final Heartbeat EMPTY_HEARTBEAT =
      new Heartbeat(0, 0, 0, 0, ClassUsage.NONE, 0, false, List.of(), List.of(), 0);

  enum NodeState {
    RUNNING,
    DRAINING,
    LOST
  }

  record NodeRow(
      String name,
      String role,
      NodeState state,
      boolean isLeader,
      String address,
      long incarnation,
      int coreCount,
      long memoryUsedBytes,
      long memoryLimitBytes,
      WorkerUsage usage,
      int httpPort,
      boolean isDraining) {}

  record WorkerUsage(
      long cacheBytes,
      long diskUsedBytes,
      long diskLimitBytes,
      int taskCount,
      long streamCpuMs,
      long interactiveCpuMs,
      long batchCpuMs,
      long streamMemoryBytes,
      long interactiveMemoryBytes,
      long batchMemoryBytes,
      long checkpointDiskBytes,
      long queryDiskBytes,
      long batchDiskBytes,
      long replicaDiskBytes,
      long checkpointWrittenBytes,
      long queryWrittenBytes,
      long batchWrittenBytes,
      long replicaWrittenBytes) {
    static final WorkerUsage NONE = fromHeartbeat(EMPTY_HEARTBEAT);

    static WorkerUsage fromHeartbeat(Heartbeat heartbeat) {
      ClassUsage usage = heartbeat.usage();
      return new WorkerUsage(
          heartbeat.cacheBytes(),
          heartbeat.diskUsedBytes(),
          heartbeat.diskLimitBytes(),
          heartbeat.taskCount(),
          TimeUnit.NANOSECONDS.toMillis(usage.cpuNanos().getOrDefault(WorkloadClass.STREAM, 0L)),
          TimeUnit.NANOSECONDS.toMillis(
              usage.cpuNanos().getOrDefault(WorkloadClass.INTERACTIVE, 0L)),
          TimeUnit.NANOSECONDS.toMillis(usage.cpuNanos().getOrDefault(WorkloadClass.BATCH, 0L)),
          usage.memoryBytes().getOrDefault(WorkloadClass.STREAM, 0L),
          usage.memoryBytes().getOrDefault(WorkloadClass.INTERACTIVE, 0L),
          usage.memoryBytes().getOrDefault(WorkloadClass.BATCH, 0L),
          usage.diskBytes().getOrDefault(IoClass.CHECKPOINT, 0L),
          usage.diskBytes().getOrDefault(IoClass.QUERY, 0L),
          usage.diskBytes().getOrDefault(IoClass.BATCH, 0L),
          usage.diskBytes().getOrDefault(IoClass.REPLICATION, 0L),
          usage.writtenBytes().getOrDefault(IoClass.CHECKPOINT, 0L),
          usage.writtenBytes().getOrDefault(IoClass.QUERY, 0L),
          usage.writtenBytes().getOrDefault(IoClass.BATCH, 0L),
          usage.writtenBytes().getOrDefault(IoClass.REPLICATION, 0L));
    }
  }

  record CounterRow(String workerName, long incarnation, String name, long total) {}

  record TaskRow(
      String jobId,
      int stageId,
      int taskIndex,
      int attemptNumber,
      String workerName,
      JobState state,
      long inputRowCount,
      long outputRowCount,
      long spilledBytes,
      long busyMs,
      long backpressuredMs,
      long elapsedMs) {}

  record TableRow(
      String schemaName,
      String name,
      Relation.Kind kind,
      String ownerName,
      @Nullable String metadataLocation,
      @Nullable String definition,
      @Nullable String jobId) {}

  public void addTo(SystemCatalog catalog) {
    catalog.addTable(new SystemTable<>("nodes", NodeRow.class, false, this::listNodes));
    catalog.addTable(
        new SystemTable<>("worker_counters", CounterRow.class, false, this::listCounters));
    catalog.addTable(new SystemTable<>("tasks", TaskRow.class, false, this::listTasks));
    catalog.addTable(new SystemTable<>("tables", TableRow.class, false, this::listTables));
  }

  private List<NodeRow> listNodes() {
    List<NodeRow> rows = new ArrayList<>();
    Map<String, WorkerRegistry.WorkerStatus> workersByName = new TreeMap<>();
    MasterSet.readFrom(log.getLocalSnapshot(), config)
        .addresses()
        .forEach((name, address) -> {
          MasterRegistration registration =
              log.getLocalSnapshot()
                  .get(MasterRegistration.KEYSPACE, name)
                  .orElse(new MasterRegistration(name, 0, false));
          MasterGroup.MasterStatus status =
              masters
                  .findStatus(name)
                  .orElse(
                      new MasterGroup.MasterStatus(
                          SnapshotPins.PinnedFiles.ALL,
                          0,
                          0,
                          Map.of(),
                          Map.of(),
                          List.of(),
                          new MasterGroup.MonitoringStatus(0, 0, List.of())));
          for (WorkerInfo worker : status.monitoring().lostWorkers()) {
            workersByName.put(worker.name(), new WorkerRegistry.WorkerStatus(worker, false, null));
          }
          rows.add(
              new NodeRow(
                  name,
                  "master",
                  registration.isLive() ? NodeState.RUNNING : NodeState.LOST,
                  log.findLeaderName().equals(Optional.of(name)),
                  address.toString(),
                  registration.incarnation(),
                  0,
                  status.memoryUsedBytes(),
                  status.memoryLimitBytes(),
                  WorkerUsage.NONE,
                  status.monitoring().httpPort(),
                  false));
        });
    workers.listStatuses().forEach(status -> workersByName.put(status.worker().name(), status));
    for (WorkerRegistry.WorkerStatus status : workersByName.values()) {
      WorkerInfo worker = status.worker();
      Heartbeat heartbeat = Objects.requireNonNullElse(status.heartbeat(), EMPTY_HEARTBEAT);
      NodeState liveState = heartbeat.isDraining() ? NodeState.DRAINING : NodeState.RUNNING;
      rows.add(
          new NodeRow(
              worker.name(),
              "worker",
              status.isLive() ? liveState : NodeState.LOST,
              false,
              worker.address().toString(),
              worker.incarnation(),
              worker.coreCount(),
              heartbeat.memoryUsedBytes(),
              worker.memoryBytes(),
              WorkerUsage.fromHeartbeat(heartbeat),
              0,
              heartbeat.isDraining() && !workers.getLostWorkers().contains(worker)));
    }
    return rows;
  }

  private List<CounterRow> listCounters() {
    List<CounterRow> rows = new ArrayList<>();
    for (WorkerRegistry.WorkerStatus status : workers.listStatuses()) {
      WorkerInfo worker = status.worker();
      Objects.requireNonNullElse(status.heartbeat(), EMPTY_HEARTBEAT)
          .usage()
          .counters()
          .forEach((name, total) ->
              rows.add(new CounterRow(worker.name(), worker.incarnation(), name, total)));
    }
    return rows;
  }

  /** A worker that does not answer contributes no rows. */
  private List<TaskRow> listTasks() {
    List<CompletableFuture<List<TaskRow>>> replies =
        workers.getLiveWorkers().stream()
            .map(worker ->
                worker
                    .connection()
                    .request(
                        Lane.CONTROL,
                        new MasterMessage.ListTasks(),
                        RunningTasks.class,
                        WORKER_TIMEOUT)
                    .thenApply(response ->
                        response.message().tasks().stream()
                            .map(task -> toRow(worker, task))
                            .toList())
                    .exceptionally(_ -> List.of()))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }

  private static TaskRow toRow(LiveWorker worker, MasterMessage.RunningTask task) {
    AttemptId attempt = task.attempt();
    TaskMetrics metrics = task.metrics();
    return new TaskRow(
        attempt.jobId(),
        attempt.stageId(),
        attempt.taskIndex(),
        attempt.attemptNumber(),
        worker.name(),
        task.isQueued() ? JobState.QUEUED : JobState.RUNNING,
        metrics.inputRowCount(),
        metrics.outputRowCount(),
        metrics.spilledBytes(),
        TimeUnit.NANOSECONDS.toMillis(metrics.cpuNanos()),
        TimeUnit.NANOSECONDS.toMillis(metrics.blockedNanos()),
        TimeUnit.NANOSECONDS.toMillis(metrics.elapsedNanos()));
  }

  private List<TableRow> listTables() {
    return log.getLocalSnapshot().list(Relations.KEYSPACE).values().stream()
        .map(relation ->
            new TableRow(
                relation.schemaName(),
                relation.name(),
                relation.kind(),
                relation.ownerName(),
                relation.metadataLocation(),
                // A source's definition can contain credentials.
                relation.kind() == Relation.Kind.SOURCE ? null : relation.definitionSql(),
                relation.jobId()))
        .toList();
  }
}

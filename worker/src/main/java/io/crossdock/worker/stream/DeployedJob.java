package io.crossdock.worker.stream;

import com.google.common.base.Throwables;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.channel.GateId;
import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.exchange.channel.ReceiverUnreachableException;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.execution.scheduler.TaskHandle;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.Lane;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.TaskFailures;
import io.crossdock.worker.context.WorkerContext;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tasks of one epoch of a stream job on this worker, and their connection to the coordinator.
 * Thread-safe.
 */
final class DeployedJob {
  private static final Logger LOG = LoggerFactory.getLogger(DeployedJob.class);

  private final WorkerContext worker;
  private final StreamCommand.Deploy deploy;
  private final Connection master;
  private final JobGraph graph;
  private final List<StreamTask> tasks = new ArrayList<>();
  private final Set<TaskHandle> handles = ConcurrentHashMap.newKeySet();
  private final Map<String, MessagePublisher> publishers = new ConcurrentHashMap<>();
  private final AtomicInteger contextCount = new AtomicInteger();
  private final CheckpointPacks packs;

  /** The tasks that acknowledge each checkpoint. Constant once they run. */
  private int checkpointedTaskCount = 1;

  private volatile boolean isStopped;

  DeployedJob(WorkerContext worker, StreamCommand.Deploy deploy, Connection master) {
    this.worker = worker;
    this.deploy = deploy;
    this.master = master;
    graph = new JobGraph(deploy);
    packs = new CheckpointPacks(worker, deploy);
  }

  WorkerContext getWorker() {
    return worker;
  }

  StreamCommand.Deploy getDeploy() {
    return deploy;
  }

  JobEpoch getEpoch() {
    return deploy.job();
  }

  boolean isCoordinatedBy(Connection connection) {
    return master.equals(connection);
  }

  CheckpointPacks getPacks() {
    return packs;
  }

  JobGraph getGraph() {
    return graph;
  }

  boolean isLocalPartition(String sourceId, int partitionId) {
    return deploy.getReaderIndex(sourceId, partitionId) == deploy.workerIndex();
  }

  /** Opens a channel to each key group of {@code target}. */
  List<OutputChannel> openChannels(JobGraph.Node target, int senderIndex, List<DataType> types) {
    List<OutputChannel> channels = new ArrayList<>();
    for (int receiverIndex : target.getKeyGroupWorkers()) {
      GateId gate = graph.getGateId(target.getKeyGroupId(channels.size()));
      channels.add(
          worker
              .channels()
              .openChannel(gate, senderIndex, deploy.workers().get(receiverIndex), types));
    }
    return channels;
  }

  TaskContext createContext(WorkloadClass workloadClass, EvaluationContext evaluationContext) {
    String name =
        "task-%d-%d-%d"
            .formatted(getEpoch().epoch(), deploy.workerIndex(), contextCount.incrementAndGet());
    return new TaskContext(
        worker,
        new SegmentId(getEpoch().jobId(), name),
        workloadClass,
        evaluationContext.toStreamContext());
  }

  void startTasks(StateBudget budget) {
    deleteUnreferencedSegments();
    tasks.add(new SourceTask(this));
    for (JobGraph.Node node : graph.getNodes()) {
      for (int keyGroup = 0; keyGroup < node.getKeyGroupWorkers().size(); keyGroup++) {
        if (node.getKeyGroupWorkers().get(keyGroup) == deploy.workerIndex()) {
          tasks.add(new KeyedTask(this, node, keyGroup, budget));
          checkpointedTaskCount += node.output().isRewriting() ? 0 : 1;
        }
      }
    }
    for (StreamTask task : tasks) {
      submitTask(WorkloadClass.STREAM, task)
          .exceptionally(failure -> {
            reportFailure(task.getActiveOutputIds(), failure);
            return null;
          });
    }
  }

  void triggerCheckpoint(StreamCommand.TriggerCheckpoint trigger) {
    tasks.forEach(task -> task.postTrigger(trigger));
  }

  void startCompaction(StreamCommand.CompactFiles command) {
    CompactionTask task = new CompactionTask(this, command);
    submitTask(WorkloadClass.BATCH, task)
        .whenComplete((_, failure) -> {
          if (failure != null && !isStopped) {
            LOG.warn(
                "Compaction {} of stream job {} failed",
                command.compactionId(),
                getEpoch(),
                failure);
          }
          sendReport(
              new StreamReport.FilesCompacted(
                  getEpoch(),
                  command.compactionId(),
                  task.getWrittenFiles(),
                  failure == null ? null : QueryException.from(failure).getMessage()));
        });
  }

  void publishMessages(StreamCommand.PublishMessages command) {
    publishers
        .computeIfAbsent(command.outputId(), outputId -> new MessagePublisher(this, outputId))
        .postCommand(command);
  }

  boolean isStopped() {
    return isStopped;
  }

  void stopTasks() {
    isStopped = true;
    packs.close();
    publishers.values().forEach(MessagePublisher::close);
    handles.forEach(TaskHandle::cancel);
  }

  /**
   * Sends {@code report} once the files that it names are durable, or a later report waits for
   * that.
   */
  void sendAcknowledgement(StreamReport.Acknowledgement report) {
    packs
        .recordAcknowledgement(report, checkpointedTaskCount)
        .thenRun(() -> sendReport(report))
        .exceptionally(failure -> {
          reportFailure(List.of(), failure);
          return null;
        });
  }

  void sendReport(StreamReport report) {
    if (!isStopped) {
      master.send(Lane.CONTROL, report);
    }
  }

  /** Returns a future that follows {@code work}, after reporting its failure against the output. */
  <T> CompletableFuture<T> watchFailure(String outputId, CompletableFuture<T> work) {
    return work.whenComplete((_, failure) -> {
      if (failure != null) {
        reportFailure(List.of(outputId), failure);
      }
    });
  }

  void reportFailure(List<String> outputIds, Throwable failure) {
    if (!isStopped) {
      QueryException error = TaskFailures.toQueryException(Failures.unwrap(failure));
      if (isStateFileMissing(failure)) {
        error = new QueryException(SqlState.UNDEFINED_FILE, error.getMessage());
      }
      error = classifyMissingFile(error);
      LOG.warn(
          "A task of stream job {} failed: {}",
          getEpoch(),
          error.getLoggedMessage(),
          error.getSqlState() == SqlState.INTERNAL_ERROR ? failure : null);
      sendReport(
          new StreamReport.TaskFailed(
              getEpoch(),
              deploy.workerIndex(),
              outputIds,
              error.getSqlState(),
              error.getMessage(),
              error instanceof JoinLoadException load ? load.getCheckpointId() : null,
              error instanceof ReceiverUnreachableException channel
                  ? channel.getReceiver()
                  : null));
    }
  }

  /** See {@link WarehouseMount#classifyError}. */
  QueryException classifyMissingFile(QueryException error) {
    return deploy.outputs().isEmpty()
        ? error
        : WarehouseMount.classifyError(
            error, deploy.outputs().getFirst().spec().stateDirectory(), worker.blobStore());
  }

  private boolean isStateFileMissing(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof NoSuchFileException missing
        && deploy.outputs().stream()
            .anyMatch(output ->
                String.valueOf(missing.getFile()).startsWith(output.spec().stateDirectory()));
  }

  /** Counts the imminent exit of the worker against the outputs whose work is running. */
  void reportHeapExhaustion() {
    List<String> outputIds =
        tasks.stream()
            .filter(StreamTask::isInQuantum)
            .flatMap(task -> task.getActiveOutputIds().stream())
            .distinct()
            .toList();
    if (!outputIds.isEmpty()) {
      reportFailure(
          outputIds,
          new QueryException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: the heap of worker %s is exhausted"
                  .formatted(worker.config().name())));
    }
  }

  private CompletableFuture<Void> submitTask(WorkloadClass workloadClass, CooperativeTask task) {
    TaskHandle handle =
        worker.cpuScheduler().submit(getEpoch().jobId() + "-" + workloadClass, workloadClass, task);
    handles.add(handle);
    return handle.getCompletion().whenComplete((_, _) -> handles.remove(handle));
  }

  /** Local copies only speed up a restore: every referenced snapshot is also in the blob store. */
  private void deleteUnreferencedSegments() {
    Set<String> referenced =
        deploy.outputs().stream()
            .flatMap(output -> output.state().files().stream())
            .map(file -> file.segment().name())
            .collect(Collectors.toSet());
    worker.segmentStore().listSegments(getEpoch().jobId()).stream()
        .filter(id -> !referenced.contains(id.name()))
        .forEach(worker.segmentStore()::deleteSegment);
  }
}

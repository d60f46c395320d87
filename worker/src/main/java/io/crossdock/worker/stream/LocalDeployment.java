package io.crossdock.worker.stream;

import com.google.common.base.Throwables;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.channel.GateId;
import io.crossdock.exchange.channel.OutputChannel;
import io.crossdock.exchange.channel.ReceiverUnreachableException;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.execution.scheduler.TaskHandle;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.protocol.stream.DeploymentId;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.StreamReport.SourceCheckpointed;
import io.crossdock.rpc.Failures;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.TaskFailures;
import io.crossdock.worker.context.WorkerContext;
import io.crossdock.worker.staging.FileStager;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks of one deployment of a stream job on this worker. Thread-safe. */
final class LocalDeployment {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDeployment.class);

  private final DeployedJob job;
  private final WorkerContext worker;
  private final StreamCommand.Deploy deploy;
  private final JobGraph graph;
  private final List<KeyedTask> keyedTasks = new ArrayList<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Set<TaskHandle> handles = ConcurrentHashMap.newKeySet();
  private final Map<String, MessagePublisher> publishers = new ConcurrentHashMap<>();
  private final AtomicInteger contextCount = new AtomicInteger();

  /** Their tasks acknowledge at any later time, and so do not pack. */
  private final Set<String> rewritingOutputIds = new HashSet<>();

  /** By checkpoint id, for the last two intervals. */
  private final Map<Long, Long> packIds = new ConcurrentHashMap<>();

  /** The reports of each checkpoint: those of the keyed tasks, and one for all subscriptions. */
  private int acknowledgementCount = 1;

  private volatile boolean isStopped;
  private volatile boolean isAttached;

  /** Creates the tasks, without starting them. */
  LocalDeployment(DeployedJob job, StreamCommand.Deploy deploy, StateBudget budget) {
    this.job = job;
    isAttached = deploy.isAttached();
    this.deploy = deploy;
    worker = job.getWorker();
    graph = new JobGraph(deploy);
    packIds.put(deploy.interval().checkpointId(), deploy.interval().packId());
    for (StreamCommand.OutputState output : deploy.outputs()) {
      if (output.isRewriting()) {
        rewritingOutputIds.add(output.spec().outputId());
      } else {
        output
            .spec()
            .sourceIds()
            .forEach(sourceId -> subscriptions.add(new Subscription(this, output, sourceId)));
      }
    }
    for (JobGraph.Node node : graph.getNodes()) {
      for (int keyGroup = 0; keyGroup < node.getKeyGroupWorkers().size(); keyGroup++) {
        if (node.getKeyGroupWorkers().get(keyGroup) == deploy.workerIndex()) {
          keyedTasks.add(new KeyedTask(this, node, keyGroup, budget));
          acknowledgementCount += node.output().isRewriting() ? 0 : 1;
        }
      }
    }
  }

  WorkerContext getWorker() {
    return worker;
  }

  StreamCommand.Deploy getDeploy() {
    return deploy;
  }

  DeploymentId getId() {
    return deploy.id();
  }

  List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns the directory to use instead of {@code parent}, which can be in a pack. */
  String resolveDirectory(String outputId, long checkpointId, String parent) {
    FileStager stager = job.getStager();
    if (stager != null && !rewritingOutputIds.contains(outputId)) {
      return stager.resolveDirectory(parent);
    }
    Long packId = packIds.get(checkpointId);
    return packId == null || rewritingOutputIds.contains(outputId)
        ? parent
        : job.getPacks().resolveDirectory(packId, parent);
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
        "task-%d-%d-%d-%d"
            .formatted(
                getId().job().epoch(),
                getId().number(),
                deploy.workerIndex(),
                contextCount.incrementAndGet());
    return new TaskContext(
        worker,
        new SegmentId(getId().job().jobId(), name),
        workloadClass,
        evaluationContext.toStreamContext());
  }

  void startKeyedTasks() {
    for (KeyedTask task : keyedTasks) {
      submitTask(WorkloadClass.STREAM, task.getCpuShare(), task)
          .exceptionally(failure -> {
            reportFailure(task.getActiveOutputIds(), failure);
            return null;
          });
    }
  }

  /** Announces the reports of a checkpoint to its pack, before any task gets the barrier. */
  void prepareCheckpoint(StreamCommand.Barrier barrier) {
    isAttached = barrier.isAttached();
    packIds.remove(barrier.checkpointId() - 1);
    packIds.put(barrier.nextInterval().checkpointId(), barrier.nextInterval().packId());
    job.getPacks().expectReports(getPackId(barrier.checkpointId()), acknowledgementCount);
  }

  void triggerCheckpoint(StreamCommand.Barrier barrier) {
    keyedTasks.forEach(task -> task.postTrigger(barrier));
    List<CompletableFuture<SourceCheckpointed>> parts =
        subscriptions.stream().map(subscription -> subscription.postTrigger(barrier)).toList();
    CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenRun(() ->
            sendAcknowledgement(
                SourceCheckpointed.combineParts(
                    getId(),
                    barrier.checkpointId(),
                    deploy.workerIndex(),
                    parts.stream().map(CompletableFuture::join).toList())))
        .exceptionally(failure -> {
          reportFailure(List.of(), failure);
          return null;
        });
  }

  void startCompaction(StreamCommand.CompactFiles command) {
    CompactionTask task = new CompactionTask(this, command);
    submitTask(WorkloadClass.BATCH, deploy.outputs().getFirst().cpuShare(), task)
        .whenComplete((_, failure) -> {
          if (failure != null && !isStopped) {
            LOG.warn(
                "Compaction {} of stream job {} failed", command.compactionId(), getId(), failure);
          }
          sendReport(
              new StreamReport.FilesCompacted(
                  getId(),
                  command.compactionId(),
                  task.getWrittenFiles(),
                  failure == null ? null : QueryException.from(failure).getMessage()));
        });
  }

  void publishMessages(StreamCommand.PublishMessages command) {
    MessagePublisher current = publishers.get(command.outputId());
    if (current != null && current.getAttempt() == command.attempt()) {
      current.postCommand(command);
    } else {
      Resources.closeAll(current);
      publishers.put(command.outputId(), new MessagePublisher(this, command));
    }
  }

  /** See {@link StreamCommand.Barrier}. */
  boolean isAttached() {
    return isAttached;
  }

  boolean isStopped() {
    return isStopped;
  }

  void stopTasks() {
    isStopped = true;

    publishers.values().forEach(MessagePublisher::close);
    handles.forEach(TaskHandle::cancel);
  }

  /** Sends {@code report} once the files that it names are durable. */
  void sendAcknowledgement(StreamReport.Acknowledgement report) {
    boolean isRewrite =
        report instanceof StreamReport.KeyGroupCheckpointed keyed
            && rewritingOutputIds.contains(keyed.task().outputId());
    if (isRewrite || isStopped) {
      sendReport(report);
      return;
    }
    FileStager stager = job.getStager();
    (stager == null
            ? job.getPacks().recordReport(getPackId(report.checkpointId()))
            : stager.flushFiles())
        .thenRun(() -> sendReport(report))
        .exceptionally(failure -> {
          reportFailure(List.of(), failure);
          return null;
        });
  }

  void sendReport(StreamReport report) {
    if (!isStopped) {
      job.sendReport(report);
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
          getId(),
          error.getLoggedMessage(),
          error.getSqlState() == SqlState.INTERNAL_ERROR ? failure : null);
      sendReport(
          new StreamReport.TaskFailed(
              getId(),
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
  void reportHeapExhaustion(List<StreamTask> sourceTasks) {
    List<String> outputIds =
        Stream.concat(sourceTasks.stream(), keyedTasks.stream())
            .filter(StreamTask::isInQuantum)
            .flatMap(task -> task.getActiveOutputIds().stream())
            .filter(this::hasOutput)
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

  boolean hasOutput(String outputId) {
    return deploy.outputs().stream().anyMatch(output -> output.spec().outputId().equals(outputId));
  }

  private long getPackId(long checkpointId) {
    return packIds.getOrDefault(checkpointId, 0L);
  }

  private CompletableFuture<Void> submitTask(
      WorkloadClass workloadClass, CpuShare share, CooperativeTask task) {
    TaskHandle handle = job.submitTask(workloadClass, share, task);
    handles.add(handle);
    return handle.getCompletion().whenComplete((_, _) -> handles.remove(handle));
  }
}

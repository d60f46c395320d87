package io.crossdock.worker;

import com.google.common.collect.Streams;
import io.crossdock.exchange.SealedSegment;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.pipeline.TaskExecutor;
import io.crossdock.execution.scheduler.CooperativeTask;
import io.crossdock.execution.scheduler.TaskGroup;
import io.crossdock.execution.scheduler.TaskHandle;
import io.crossdock.execution.shuffle.SegmentSpillFile;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.plan.PlanNode;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.storage.Counter;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.TaskFailures;
import io.crossdock.worker.context.WorkerContext;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt on this worker. Each of its drivers is a task of the CPU scheduler. */
final class TaskAttempt {
  private static final Duration HUNG_IO_THRESHOLD = Duration.ofSeconds(5);

  private final WorkerContext worker;
  private final DeployedStage stage;
  private final TaskAssignment assignment;
  private final TaskContext context;
  private final long receivedNanos = System.nanoTime();
  private volatile List<Driver> drivers = List.of();
  private volatile @Nullable SharedTaskState state;
  private volatile @Nullable TaskGroup handle;

  TaskAttempt(WorkerContext worker, DeployedStage stage, TaskAssignment assignment) {
    this.worker = worker;
    this.stage = stage;
    this.assignment = assignment;
    context =
        new TaskContext(
            worker, getId().getOutputSegmentId(), getWorkloadClass(), stage.message.context());
  }

  AttemptId getId() {
    return assignment.attempt();
  }

  int getMaxDriverCount() {
    return Math.min(assignment.driverCount(), worker.config().coreCount());
  }

  StageCommits getCommits() {
    return stage.getCommits();
  }

  boolean isIsolated() {
    return assignment.isIsolated();
  }

  WorkloadClass getWorkloadClass() {
    return stage.message.workloadClass();
  }

  /** Returns null while the attempt is queued. */
  @Nullable TaskGroup getHandle() {
    return handle;
  }

  TaskGroup submit(int driverCount) {
    drivers = Stream.generate(Driver::new).limit(driverCount).toList();
    stage.retain();
    List<TaskHandle> handles =
        worker.cpuScheduler().submitAll(getId().jobId(), getWorkloadClass(), drivers);
    TaskGroup submitted =
        new TaskGroup(handles, () -> Resources.closeAll(state, context, stage::release));
    handle = submitted;
    return submitted;
  }

  /** Requires that the attempt has sent a claim. */
  void addGrant(ShardGrant grant) {
    Objects.requireNonNull(state).morsels.addGrant(grant);
  }

  private synchronized SharedTaskState openState() {
    SharedTaskState opened = state;
    if (opened == null) {
      opened =
          new SharedTaskState(
              worker,
              stage,
              assignment,
              context,
              drivers.size(),
              () -> stage.sendClaim(getId(), getMetrics().cpuNanos()));
      state = opened;
    }
    return opened;
  }

  /** Runs the stage's plan on morsels. It creates its operators in its first quantum. */
  private final class Driver implements CooperativeTask {
    /** The rows that its scans and exchange reads have returned so far. */
    private final AtomicLong inputRowCount = new AtomicLong();

    private volatile @Nullable TaskExecutor executor;

    @Override
    public @Nullable CompletableFuture<?> runQuantum(long deadlineNanos) {
      if (executor == null) {
        SharedTaskState task = openState();
        int driverIndex = task.drivers.joinGroup();
        if (driverIndex < 0) {
          return null;
        }
        executor =
            new TaskExecutor(
                stage.root,
                new StageTaskFactory(task, driverIndex, inputRowCount),
                stage.joinBuilds,
                context);
      }
      if (getWorkloadClass() == WorkloadClass.INTERACTIVE) {
        worker.transport().recordQueryActivity();
      }
      return executor.runQuantum(deadlineNanos);
    }

    @Override
    public boolean isFinished() {
      return executor == null || executor.isFinished();
    }

    @Override
    public void close() {
      if (executor != null) {
        executor.close();
      }
    }
  }

  private List<OperatorMetrics> sumOperatorMetrics() {
    return drivers.stream()
        .map(driver -> driver.executor)
        .filter(Objects::nonNull)
        .map(TaskExecutor::listOperatorMetrics)
        .reduce((first, second) ->
            Streams.zip(first.stream(), second.stream(), OperatorMetrics::addMetrics).toList())
        .orElse(List.of());
  }

  /** Returns the report of an attempt that has ended, with {@code failure} or successfully. */
  WorkerMessage createReport(@Nullable Throwable failure) {
    if (failure != null) {
      return TaskFailures.createReport(getId(), failure, this::isInputSegment, getMetrics());
    }
    countWaits();
    SharedTaskState task = Objects.requireNonNull(state);
    SealedSegment output = task.openOutput().getOutput();
    SegmentRef segment = output.getRowCount() == 0 ? null : output.completion().resultNow();
    return new TaskFinished(
        getId(),
        segment,
        PartitionSizes.summarizeSizes(output.partitionBytes(), output.partitionRowCounts()),
        task.getWriteResult(),
        createMetrics(output.getRowCount(), output.getSizeBytes(), sumOperatorMetrics()));
  }

  private void countWaits() {
    TaskMetrics metrics = getMetrics();
    String prefix = getWorkloadClass().name().toLowerCase(Locale.ROOT);
    Counter.forName(prefix + "_task_count").add(1);
    Counter.forName(
            prefix
                + (stage.message.stage().getScans().stream()
                        .allMatch(PlanNode.TableScan::isReplicated)
                    ? "_shuffle_wait_us"
                    : "_scan_wait_us"))
        .add(metrics.blockedNanos() / drivers.size() / 1000);
    Counter.forName(prefix + "_cpu_wait_us")
        .add(
            (metrics.elapsedNanos()
                    - (metrics.cpuNanos() + metrics.blockedNanos()) / drivers.size())
                / 1000);
  }

  /**
   * Requires a started attempt. A wait behind other operations in an I/O queue that advances is
   * backpressure and counts as progress, as does the write or replication of the output. The queues
   * are the whole worker's, so they do not count while an operation of this job is hung.
   */
  StallDetector.Sample sampleProgress() {
    TaskGroup started = Objects.requireNonNull(handle);
    boolean hasHungIo =
        worker.ioScheduler().hasOverdueOperation(getId().jobId(), HUNG_IO_THRESHOLD);
    return new StallDetector.Sample(
        getId(),
        getWorkloadClass(),
        started.isBlocked()
            && !getCommits().isAwaitingCommits()
            && (hasHungIo || !worker.memoryPool().hasWaiters()),
        started.getCpuNanos()
            + worker.segmentStore().getTransferredBytes(getId().getOutputSegmentId())
            + (hasHungIo ? 0 : worker.ioScheduler().getQueueProgress(context.getIoClass())));
  }

  private boolean isInputSegment(SegmentId id) {
    return !id.name().startsWith(AttemptId.getStagePrefix(getId().stageId()));
  }

  /** Omits the metrics of the operators. Any thread may call this. */
  TaskMetrics getMetrics() {
    return createMetrics(0, 0, List.of());
  }

  /** Includes the metrics of the operators. Any thread may call this. */
  TaskMetrics getProfile() {
    return createMetrics(0, 0, sumOperatorMetrics());
  }

  /** Returns one element for a queued attempt. The first has the spilled bytes of all drivers. */
  List<TaskMetrics> listDriverMetrics() {
    TaskMetrics total = getMetrics();
    TaskGroup submitted = handle;
    return submitted == null
        ? List.of(total)
        : Streams.zip(
                drivers.stream(),
                submitted.getHandles().stream(),
                (driver, driverHandle) ->
                    new TaskMetrics(
                        driver.inputRowCount.get(),
                        0,
                        0,
                        driver == drivers.getFirst() ? total.spilledBytes() : 0,
                        driverHandle.getCpuNanos(),
                        driverHandle.getBlockedNanos(),
                        total.elapsedNanos()))
            .toList();
  }

  private TaskMetrics createMetrics(
      long outputRowCount, long outputBytes, List<OperatorMetrics> operatorMetrics) {
    TaskGroup submitted = handle;
    return new TaskMetrics(
        drivers.stream().mapToLong(driver -> driver.inputRowCount.get()).sum(),
        outputRowCount,
        outputBytes,
        context.getMetric(SegmentSpillFile.SPILLED_BYTES_METRIC),
        submitted == null ? 0 : submitted.getCpuNanos(),
        submitted == null ? 0 : submitted.getBlockedNanos(),
        System.nanoTime() - receivedNanos,
        operatorMetrics);
  }
}

package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.CpuShare;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One output's reading of one source on this worker. It has its own steps, so that it waits and
 * fails alone. It belongs to one {@link SourceTask} at a time, and moves only while it has no step.
 */
final class Subscription implements AutoCloseable {
  /** A subscription is slow once it has been busy this much longer than half of the time. */
  private static final long SLOW_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The same for an attached deployment, whose offsets should stay those of the others. */
  private static final long ATTACHED_SLOW_DEBT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** It is fast while the same excess is below this. */
  private static final long FAST_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each change of a reader costs a Kafka client, so a slow one stays apart for this long. */
  private static final long SEPARATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A barrier that has arrived, and the future of this subscription's report. */
  record Trigger(
      StreamCommand.Barrier barrier,
      long arrivalNanos,
      CompletableFuture<StreamReport.SourceCheckpointed> report) {}

  private final LocalDeployment deployment;
  private final StreamCommand.OutputState output;
  private final String sourceId;
  private final StepQueue steps = new StepQueue();
  private final Runnable cancellationCheck = this::throwIfStopped;
  private @Nullable SourceTask task;
  private @Nullable EventPipeline pipeline;
  private List<String> activeOutputIds;

  /** Guarded by the job's {@link SourceTasks}. */
  private @Nullable Trigger postedTrigger;

  private @Nullable Trigger trigger;
  private @Nullable CompletableFuture<?> blocker;
  private long checkpointId;
  private boolean needsBoundedReader;
  private boolean hasFailed;
  private long stepNanos;
  private long cpuNanos;
  private long debtNanos;
  private long debtUpdateNanos = System.nanoTime();
  private long separationEndNanos = System.nanoTime();

  Subscription(LocalDeployment deployment, StreamCommand.OutputState output, String sourceId) {
    this.deployment = deployment;
    this.output = output;
    this.sourceId = sourceId;
    activeOutputIds = List.of(output.spec().outputId());
  }

  LocalDeployment getDeployment() {
    return deployment;
  }

  String getSourceId() {
    return sourceId;
  }

  CpuShare getCpuShare() {
    return output.cpuShare();
  }

  StepQueue getSteps() {
    return steps;
  }

  EventPipeline getPipeline() {
    return requireNonNull(pipeline);
  }

  boolean isOpen() {
    return pipeline != null;
  }

  /** Returns false once its task must close it. */
  boolean isActive() {
    return !hasFailed && !deployment.isStopped();
  }

  /** Makes {@code owner} its task, and creates the pipeline the first time. */
  void attachTo(SourceTask owner) {
    task = owner;
    if (pipeline == null && isActive()) {
      try {
        activateOutput();
        pipeline = new EventPipeline(deployment, this::setActiveOutputIds, output, sourceId);
      } catch (RuntimeException | StackOverflowError failure) {
        reportFailure(activeOutputIds, failure);
      }
    }
  }

  /** Requires the lock of the job's {@link SourceTasks}, like {@link #receiveTrigger}. */
  CompletableFuture<StreamReport.SourceCheckpointed> postTrigger(StreamCommand.Barrier barrier) {
    postedTrigger = new Trigger(barrier, System.nanoTime(), new CompletableFuture<>());
    return postedTrigger.report();
  }

  void receiveTrigger() {
    trigger = trigger == null ? postedTrigger : trigger;
    postedTrigger = null;
  }

  boolean hasTrigger() {
    return trigger != null;
  }

  Trigger takeTrigger() {
    Trigger taken = requireNonNull(trigger);
    trigger = null;
    if (taken.barrier().checkpointId() != checkpointId) {
      throw new IllegalStateException(
          "the trigger of checkpoint %d arrived in the interval of checkpoint %d"
              .formatted(taken.barrier().checkpointId(), checkpointId));
    }
    return taken;
  }

  boolean hasStartedInterval() {
    return checkpointId != 0;
  }

  void startInterval(CheckpointInterval interval) {
    checkpointId = interval.checkpointId();
    getPipeline().getStages().startInterval(interval);
  }

  boolean needsBoundedReader() {
    return needsBoundedReader;
  }

  void setNeedsBoundedReader(boolean value) {
    needsBoundedReader = value;
  }

  /** Adds a step whose failure is attributed to the output. */
  void addAction(Runnable action) {
    steps.addAction(() -> {
      activateOutput();
      action.run();
    });
  }

  /** Runs one step and returns null, or returns a future that does not fail, to wait for. */
  @Nullable CompletableFuture<?> runStep() {
    updateDebt(blocker != null);
    long startNanos = debtUpdateNanos;
    try {
      if (blocker != null && blocker.isCompletedExceptionally()) {
        var _ = blocker.join();
      }
      requireNonNull(task).setActiveOutputIds(activeOutputIds);
      blocker =
          CancellationCheck.<@Nullable CompletableFuture<?>>runCancellable(
              cancellationCheck, steps::runStep);
    } catch (RuntimeException | StackOverflowError failure) {
      blocker = null;
      reportFailure(activeOutputIds, failure);
    }
    updateDebt(true);
    stepNanos += debtUpdateNanos - startNanos;
    return blocker == null ? null : blocker.handle((_, _) -> true);
  }

  /** Divides the CPU time of a shared task by the time that the steps of each member have taken. */
  static void divideCpuTime(long taskCpuNanos, Collection<Subscription> members) {
    double totalNanos = members.stream().mapToLong(member -> member.stepNanos + 1).sum();
    for (Subscription member : members) {
      member.cpuNanos += (long) ((member.stepNanos + 1) / totalNanos * (double) taskCpuNanos);
      member.stepNanos = 0;
    }
  }

  long takeCpuNanos() {
    long nanos = cpuNanos;
    cpuNanos = 0;
    return nanos;
  }

  /** Rethrows an exhausted heap, which no output can handle by itself. */
  void reportFailure(List<String> outputIds, Throwable failure) {
    if (Throwables.getRootCause(failure) instanceof OutOfMemoryError error) {
      throw error;
    }
    hasFailed = true;
    deployment.reportFailure(outputIds, failure);
  }

  /** Returns true if it has been delaying the other subscriptions of its reader. */
  boolean isSlow() {
    updateDebt(blocker != null);
    return debtNanos >= getSlowDebtNanos();
  }

  boolean isFast() {
    updateDebt(blocker != null);
    return debtNanos < FAST_DEBT_NANOS;
  }

  boolean canShareReader() {
    return !isSlow() && System.nanoTime() - separationEndNanos >= 0;
  }

  @Override
  public void close() {
    Resources.closeAll(pipeline);
  }

  /** Accounts for the time since the previous call. */
  private void updateDebt(boolean wasBusy) {
    long nowNanos = System.nanoTime();
    long changeNanos = (nowNanos - debtUpdateNanos) / 2;
    debtUpdateNanos = nowNanos;
    debtNanos =
        Math.clamp(
            debtNanos + (wasBusy ? changeNanos : -changeNanos),
            0,
            getSlowDebtNanos() + SLOW_DEBT_NANOS);
    if (debtNanos >= getSlowDebtNanos()) {
      separationEndNanos = nowNanos + SEPARATION_NANOS;
    }
  }

  private long getSlowDebtNanos() {
    return deployment.isAttached() ? ATTACHED_SLOW_DEBT_NANOS : SLOW_DEBT_NANOS;
  }

  private void activateOutput() {
    setActiveOutputIds(List.of(output.spec().outputId()));
  }

  private void setActiveOutputIds(List<String> outputIds) {
    activeOutputIds = outputIds;
    requireNonNull(task).setActiveOutputIds(outputIds);
  }

  private void throwIfStopped() {
    if (deployment.isStopped()) {
      throw new QueryException(SqlState.QUERY_CANCELED, "the deployment was stopped");
    }
  }
}

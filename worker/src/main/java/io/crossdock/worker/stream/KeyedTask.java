package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.channel.GateEvent;
import io.crossdock.exchange.channel.InputGate;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.GroupState;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.protocol.stream.RangeManifest;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Maintains one key group of a view. Input is merged into a delta table by slice. At an aligned
 * barrier the table is frozen and applied to the windows, while the next interval's input goes to a
 * second table, so that senders never wait for a snapshot.
 */
final class KeyedTask extends StreamTask {
  private static final long PROGRESS_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final DeployedJob job;
  private final StreamCommand.OutputState output;
  private final int keyGroup;
  private final AggregationPlan plan;
  private final StepQueue steps = new StepQueue();
  private @Nullable OpenState state;
  private GateEvent.@Nullable AlignedBarrier barrier;
  private @Nullable GroupState activeDelta;
  private @Nullable GroupState frozenDelta;

  private long lastReportNanos;

  private record OpenState(InputGate gate, KeyGroupState windows, MemoryReservation deltaMemory) {}

  KeyedTask(DeployedJob job, StreamCommand.OutputState output, int keyGroup) {
    this.job = job;
    this.output = output;
    this.keyGroup = keyGroup;
    plan = requireNonNull(output.spec().plan().aggregation());
  }

  @Override
  void open() {
    GroupState delta = new GroupState(plan, List.of());
    activeDelta = delta;
    frozenDelta = new GroupState(plan, List.of());
    int keyGroupCount = output.spec().keyGroupCount();
    List<RangeManifest> ranges =
        output.ranges().stream()
            .filter(range ->
                range.getFirstKeyGroup(keyGroupCount) <= keyGroup
                    && keyGroup <= range.getLastKeyGroup(keyGroupCount))
            .toList();
    if (plan.isGlobal() && ranges.isEmpty()) {
      delta.addEmptyGroup();
    }
    KeyGroupState windows = new KeyGroupState(job, output.spec(), keyGroup, ranges, this::wakeUp);
    WorkerContext worker = job.getWorker();
    state =
        new OpenState(
            worker
                .channels()
                .openGate(
                    job.getGateId(output.spec().outputId(), keyGroup),
                    job.getDeploy().workers().size(),
                    delta.getStateTypes()),
            windows,
            worker.memoryPool().createReservation(MemoryClass.STREAM));
  }

  @Override
  boolean makeProgress(List<CompletableFuture<?>> blockers) {
    OpenState open = requireNonNull(state);
    boolean madeProgress = barrier == null && readInput(open, blockers);
    if (!steps.isEmpty()) {
      return continueCheckpoint(blockers) || madeProgress;
    }
    open.windows().releaseRevokedMemory();
    // The barrier can overtake the trigger, which has the values of the next interval.
    StreamCommand.TriggerCheckpoint trigger = barrier == null ? null : takeTrigger();
    if (trigger != null) {
      addCheckpoint(open, requireNonNull(barrier), trigger);
      barrier = null;
      lastReportNanos = System.nanoTime();
      return true;
    }
    return madeProgress;
  }

  @Override
  List<String> getActiveOutputIds() {
    return List.of(output.spec().outputId());
  }

  @Override
  public void close() {
    if (state != null) {
      Resources.closeAll(state.gate(), state.windows(), state.deltaMemory());
    }
  }

  private boolean continueCheckpoint(List<CompletableFuture<?>> blockers) {
    boolean madeProgress = runStep(steps, blockers);
    if (madeProgress && System.nanoTime() - lastReportNanos > PROGRESS_REPORT_NANOS) {
      lastReportNanos = System.nanoTime();
      job.sendReport(new StreamReport.CheckpointProgressed(job.getEpoch()));
    }
    return madeProgress;
  }

  private boolean readInput(OpenState open, List<CompletableFuture<?>> blockers) {
    switch (open.gate().poll()) {
      case null -> {
        return !addBlocker(open.gate().getBlockingFuture(), blockers);
      }
      case GateEvent.AlignedBarrier aligned -> barrier = aligned;
      case GateEvent.Rows rows -> {
        requireNonNull(activeDelta).mergeStates(rows.batch());
        open.deltaMemory()
            .forceResize(
                requireNonNull(activeDelta).getRetainedBytes()
                    + requireNonNull(frozenDelta).getRetainedBytes());
      }
    }
    return true;
  }

  private void addCheckpoint(
      OpenState open, GateEvent.AlignedBarrier aligned, StreamCommand.TriggerCheckpoint trigger) {
    if (aligned.checkpointId() != trigger.checkpointId()) {
      throw new IllegalStateException(
          "barrier %d does not match the trigger of checkpoint %d"
              .formatted(aligned.checkpointId(), trigger.checkpointId()));
    }
    long startNanos = System.nanoTime();
    GroupState delta = requireNonNull(activeDelta);
    activeDelta = frozenDelta;
    frozenDelta = delta;
    open.windows()
        .addCheckpointSteps(
            delta,
            trigger,
            steps,
            changes -> {
              // A table that a backlog has inflated is not kept for reuse.
              if (delta.getRetainedBytes() > job.getWorker().memoryPool().getCapacityBytes() / 64) {
                frozenDelta = new GroupState(plan, List.of());
              } else {
                delta.clear();
              }
              open.deltaMemory()
                  .forceResize(
                      requireNonNull(activeDelta).getRetainedBytes()
                          + requireNonNull(frozenDelta).getRetainedBytes());
              job.sendReport(
                  new StreamReport.KeyGroupCheckpointed(
                      job.getEpoch(),
                      aligned.checkpointId(),
                      output.spec().outputId(),
                      keyGroup,
                      changes,
                      aligned.alignmentNanos(),
                      aligned.maxBufferedBytes(),
                      System.nanoTime() - startNanos,
                      takeCpuNanos()));
            });
  }
}

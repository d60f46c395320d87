package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.channel.GateEvent;
import io.crossdock.exchange.channel.InputGate;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.state.KeyedAggregation;
import io.crossdock.execution.state.StateContext;
import io.crossdock.execution.state.StateSnapshot;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.RangeManifest;
import io.crossdock.protocol.stream.StoredState;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.context.TaskContext;
import io.crossdock.worker.context.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maintains one key group of a view. It takes no input while it writes state, so a backlog stays in
 * the log.
 */
final class KeyedTask extends StreamTask {
  private static final long PROGRESS_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Most steps handle one small block, which takes no longer than measuring the memory. */
  private static final int STEPS_PER_RESERVATION = 16;

  private final DeployedJob job;
  private final StreamCommand.OutputState output;
  private final int keyGroup;
  private final StateBudget budget;
  private final StepQueue steps = new StepQueue();
  private final ViewWriter viewWriter;
  private @Nullable OpenState state;
  private GateEvent.@Nullable AlignedBarrier barrier;
  private long lastReportNanos = System.nanoTime();
  private @Nullable CompletableFuture<Boolean> blockedTimer;
  private int stepCount;
  private boolean hasUnspilledInput;
  private boolean hasFinishedRewrite;

  private record OpenState(
      InputGate gate,
      KeyedAggregation aggregation,
      RangeMigration migration,
      MemoryReservation memory,
      TaskContext context) {}

  KeyedTask(DeployedJob job, StreamCommand.OutputState output, int keyGroup, StateBudget budget) {
    this.job = job;
    this.output = output;
    this.keyGroup = keyGroup;
    this.budget = budget;
    viewWriter = new ViewWriter(job, output.spec());
  }

  @Override
  void open() {
    WorkerContext worker = job.getWorker();
    OutputSpec spec = output.spec();
    StoredState stored = output.state().selectKeyGroups(spec, candidate -> candidate == keyGroup);
    StateContext stateContext =
        new StateContext(
            spec, keyGroup, worker.segmentStore(), viewWriter, steps, budget::getTaskBytes);
    TaskContext context = job.createContext(WorkloadClass.STREAM, spec.plan().context());
    CheckpointInterval interval = job.getDeploy().interval();
    KeyedAggregation aggregation =
        new KeyedAggregation(
            stateContext, context, stored.files(), interval.checkpointId(), interval.nowMicros());
    RangeMigration migration = new RangeMigration(stateContext, aggregation);
    stored.ranges().forEach(migration::addMigrationSteps);
    if (requireNonNull(spec.plan().aggregation()).isGlobal() && stored.files().isEmpty()) {
      aggregation.addEmptyGroup();
    }
    InputGate gate =
        worker
            .channels()
            .openGate(
                job.getGateId(spec.outputId(), keyGroup),
                job.getDeploy().workers().size(),
                aggregation.getInputTypes());
    state = new OpenState(gate, aggregation, migration, context.createReservation(), context);
    state.memory().setRevocationListener(this::wakeUp);
    budget.addTask();
    if (output.isRewriting()) {
      OpenState open = state;
      steps.addAction(() ->
          addCheckpointSteps(
              open, new GateEvent.AlignedBarrier(interval.checkpointId(), 0, 0), interval));
    }
  }

  @Override
  boolean makeProgress(List<CompletableFuture<?>> blockers) {
    OpenState open = requireNonNull(state);
    if (steps.isEmpty() || ++stepCount % STEPS_PER_RESERVATION == 0) {
      open.memory().forceResize(open.aggregation().getRetainedBytes());
    }
    if (hasFinishedRewrite) {
      // No checkpoint would commit the merges that follow.
      return false;
    }
    if (!steps.isEmpty()) {
      return continueSteps(blockers);
    }
    if (hasUnspilledInput && open.memory().isRevocationRequested()) {
      hasUnspilledInput = false;
      open.aggregation().addSpillSteps();
      return true;
    }
    if (barrier == null) {
      return readInput(open, blockers);
    }
    // The barrier can overtake the trigger, which has the values of the next interval.
    StreamCommand.TriggerCheckpoint trigger = takeTrigger();
    if (trigger != null) {
      addCheckpoint(open, barrier, trigger);
      barrier = null;
    }
    return trigger != null;
  }

  @Override
  List<String> getActiveOutputIds() {
    return List.of(output.spec().outputId());
  }

  @Override
  public void close() {
    if (state != null) {
      budget.removeTask();
      Resources.closeAll(
          state.gate(), state.migration(), state.aggregation(), state.memory(), state.context());
    }
  }

  private boolean continueSteps(List<CompletableFuture<?>> blockers) {
    boolean madeProgress = runStep(steps, blockers);
    if (!madeProgress) {
      reportLongWait(blockers);
    } else if (blockedTimer != null) {
      blockedTimer.complete(true);
      blockedTimer = null;
    }
    if (madeProgress && System.nanoTime() - lastReportNanos > PROGRESS_REPORT_NANOS) {
      lastReportNanos = System.nanoTime();
      job.sendReport(
          new StreamReport.CheckpointProgressed(
              job.getEpoch(), output.spec().outputId(), keyGroup));
    }
    return madeProgress;
  }

  /** Sends a report if one is due, and adds the timer of the next one to {@code blockers}. */
  private void reportLongWait(List<CompletableFuture<?>> blockers) {
    if (blockedTimer != null && blockedTimer.isDone()) {
      job.sendReport(
          new StreamReport.KeyGroupBlocked(job.getEpoch(), output.spec().outputId(), keyGroup));
      blockedTimer = null;
    }
    if (blockedTimer == null) {
      blockedTimer =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, PROGRESS_REPORT_NANOS, TimeUnit.NANOSECONDS);
    }
    blockers.add(blockedTimer);
  }

  private boolean readInput(OpenState open, List<CompletableFuture<?>> blockers) {
    switch (open.gate().poll()) {
      case null -> {
        return !addBlocker(open.gate().getBlockingFuture(), blockers);
      }
      case GateEvent.AlignedBarrier aligned -> barrier = aligned;
      case GateEvent.Rows rows -> {
        hasUnspilledInput = true;
        open.aggregation().addInputSteps(rows.batch());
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
    addCheckpointSteps(open, aligned, trigger.nextInterval());
  }

  private void addCheckpointSteps(
      OpenState open, GateEvent.AlignedBarrier aligned, CheckpointInterval next) {
    long startNanos = System.nanoTime();
    Consumer<StateSnapshot> listener =
        snapshot -> {
          hasFinishedRewrite = output.isRewriting();
          job.sendReport(
              new StreamReport.KeyGroupCheckpointed(
                  job.getEpoch(),
                  aligned.checkpointId(),
                  output.spec().outputId(),
                  keyGroup,
                  collectChanges(snapshot, open.migration().takeRemovedRanges()),
                  aligned.alignmentNanos(),
                  aligned.maxBufferedBytes(),
                  System.nanoTime() - startNanos,
                  takeCpuNanos()));
        };
    open.aggregation().addCheckpointSteps(next.nowMicros(), next.watermarkMicros(), listener);
  }

  private StreamReport.StateChanges collectChanges(
      StateSnapshot snapshot, List<RangeManifest> migratedRanges) {
    List<String> obsoletePaths = new ArrayList<>();
    snapshot.removedSegments().forEach(segment -> obsoletePaths.add(segment.blobLocation()));
    for (RangeManifest range : migratedRanges) {
      range
          .getSegments()
          .forEach(segment -> obsoletePaths.add(requireNonNull(segment.blobLocation())));
    }
    FileChanges dataChanges = viewWriter.takeChanges(Table.DATA, obsoletePaths);
    FileChanges errorChanges = viewWriter.takeChanges(Table.ERRORS, obsoletePaths);
    return new StreamReport.StateChanges(
        snapshot.updatedFiles(),
        snapshot.removedSegments().stream().map(StateFileManifest.Segment::name).toList(),
        migratedRanges.stream().map(RangeManifest::id).toList(),
        obsoletePaths,
        dataChanges,
        errorChanges,
        snapshot.writtenBytes());
  }
}

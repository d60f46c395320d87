package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crossdock.exchange.channel.GateEvent;
import io.crossdock.exchange.channel.InputGate;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.state.KeyedAggregation;
import io.crossdock.execution.state.KeyedOperator;
import io.crossdock.execution.state.KeyedOperators;
import io.crossdock.execution.state.StateContext;
import io.crossdock.execution.state.StateSnapshot;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.CpuShare;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.RangeManifest;
import io.crossdock.protocol.stream.StoredState;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryReservation;
import io.crossdock.worker.context.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the operator of one key group and the pipelines after it. It takes no input while they
 * have work, so a backlog stays in the log. It forwards a barrier when the step's output is
 * complete, and continues while the snapshot becomes durable.
 */
final class KeyedTask extends StreamTask {
  /** Most polls handle one small block, which takes no longer than measuring the memory. */
  private static final int POLLS_PER_RESERVATION = 16;

  private final LocalDeployment deployment;
  private final JobGraph.Node node;
  private final KeyGroupId id;
  private final List<String> outputIds;
  private final List<Integer> senderInputs;
  private final StateBudget budget;
  private final StepQueue steps = new StepQueue();
  private final ViewWriter viewWriter;
  private final PipelineGroup pipelines;
  private final ProgressReporter progress;
  private final AtomicReference<StreamCommand.@Nullable Barrier> trigger = new AtomicReference<>();
  private volatile long triggerNanos = System.nanoTime();
  private @Nullable OpenState state;
  private @Nullable StagePipeline pipeline;
  private @Nullable RangeMigration migration;
  private GateEvent.@Nullable AlignedBarrier barrier;
  private @Nullable FinishingStep finishing;
  private int pollCount;
  private boolean hasUnspilledInput;
  private boolean hasFinishedRewrite;

  private record OpenState(
      InputGate gate, KeyedOperator operator, MemoryReservation memory, TaskContext context) {}

  /** A step whose output is not complete yet. */
  private record FinishingStep(
      GateEvent.AlignedBarrier barrier,
      CheckpointInterval next,
      CompletableFuture<StateSnapshot> snapshot,
      long waitNanos,
      long startNanos) {}

  KeyedTask(LocalDeployment deployment, JobGraph.Node node, int keyGroup, StateBudget budget) {
    this.deployment = deployment;
    this.node = node;
    this.budget = budget;
    id = node.getKeyGroupId(keyGroup);
    outputIds = List.of(id.outputId());
    senderInputs = deployment.getGraph().getSenderInputs(node);
    viewWriter = new ViewWriter(deployment, node, () -> requireNonNull(pipeline).getErrors());
    pipelines = new PipelineGroup(deployment, this::setActiveOutputIds);
    progress = new ProgressReporter(deployment, id);
  }

  /** Thread-safe. */
  void postTrigger(StreamCommand.Barrier command) {
    triggerNanos = System.nanoTime();
    trigger.set(command);
    wakeUp();
  }

  CpuShare getCpuShare() {
    return node.output().cpuShare();
  }

  @Override
  void open() {
    OutputSpec spec = node.getSpec();
    pipeline = pipelines.addPipeline(node, id.keyGroup());
    startInterval(deployment.getDeploy().interval());
    TaskContext context = deployment.createContext(WorkloadClass.STREAM, spec.plan().context());
    KeyedOperator operator =
        node.stage().head() instanceof StageHead.Keyed
            ? restoreOperator(context)
            : new ViewScanOperator(deployment, node, viewWriter, context);
    List<List<DataType>> inputTypes =
        IntStream.range(0, node.stage().getInputs().size())
            .mapToObj(
                index -> KeyedOperators.createChannelFormat(spec, node.stage(), index).types())
            .toList();
    InputGate gate =
        deployment
            .getWorker()
            .channels()
            .openGate(
                deployment.getGraph().getGateId(id),
                senderInputs.stream().map(inputTypes::get).toList());
    state = new OpenState(gate, operator, context.createReservation(), context);
    state.memory().setRevocationListener(this::wakeUp);
    budget.addTask();
  }

  private KeyedOperator restoreOperator(TaskContext context) {
    StoredState stored =
        node.output()
            .state()
            .selectKeyGroups(node.getSpec(), node.stage(), keyGroup -> keyGroup == id.keyGroup());
    StateContext stateContext =
        new StateContext(
            node.getSpec(),
            node.stage(),
            id.keyGroup(),
            !node.getSpec().maintainsTable(node.stage())
                || !deployment.getGraph().getEdges(node).isEmpty(),
            deployment.getWorker().segmentStore(),
            viewWriter,
            new StepQueue(),
            budget::getTaskBytes);
    CheckpointInterval interval = deployment.getDeploy().interval();
    KeyedOperator operator =
        KeyedOperators.createOperator(
            stateContext,
            context,
            stored.files(),
            interval.checkpointId(),
            interval.getNowMicros(id.outputId()),
            findFirstUnreadMicros(),
            deployment.getWorker().config().nodeSecret());
    if (!stored.ranges().isEmpty()) {
      migration = new RangeMigration(stateContext, (KeyedAggregation) operator);
      stored.ranges().forEach(migration::addMigrationSteps);
    }
    return operator;
  }

  /**
   * Returns the record timestamp up to which the output has read all sources with a primary key.
   */
  private long findFirstUnreadMicros() {
    OutputSpec spec = node.getSpec();
    return IntStream.range(0, spec.sourceIds().size())
        .filter(index -> !spec.plan().listSources().get(index).primaryKey().isEmpty())
        .mapToObj(index -> requireNonNull(node.output().offsets().get(spec.sourceIds().get(index))))
        .flatMap(offsets -> offsets.positions().values().stream())
        .mapToLong(position -> TimeUnit.MILLISECONDS.toMicros(position.timeMillis()))
        .min()
        .orElse(Long.MIN_VALUE);
  }

  @Override
  boolean makeProgress(List<CompletableFuture<?>> blockers) {
    OpenState open = requireNonNull(state);
    if (!steps.isEmpty()) {
      return runStep(steps, blockers);
    }
    if (pipelines.isLoading()) {
      return reportProgress(pipelines.continueLoad(), blockers);
    }
    setActiveOutputIds(outputIds);
    KeyedOperator operator = open.operator();
    if (operator.needsInput() || ++pollCount % POLLS_PER_RESERVATION == 0) {
      open.memory().forceResize(operator.getRetainedBytes());
    }
    if (!operator.needsInput()) {
      return reportProgress(pollOperator(operator), blockers);
    }
    if (finishing != null) {
      forwardBarrier(operator, finishing);
      finishing = null;
      return true;
    }
    if (hasFinishedRewrite) {
      return false;
    }
    if (hasUnspilledInput && open.memory().isRevocationRequested()) {
      hasUnspilledInput = false;
      operator.startSpill();
      return true;
    }
    return (barrier == null && !senderInputs.isEmpty())
        ? readInput(open, blockers)
        : finishStep(operator);
  }

  @Override
  public void close() {
    Resources.closeAll(
        pipelines,
        migration,
        () -> {
          if (state != null) {
            budget.removeTask();
            Resources.closeAll(state.gate(), state.operator(), state.memory(), state.context());
          }
        });
  }

  private void startInterval(CheckpointInterval interval) {
    pipelines.startInterval(interval);
    pipelines.startLoad();
    setActiveOutputIds(outputIds);
  }

  /** Returns a future instead if the operator is blocked. */
  private @Nullable CompletableFuture<?> pollOperator(KeyedOperator operator) {
    CompletableFuture<?> blocker = operator.getBlockingFuture();
    if (blocker != null && blocker.state() != Future.State.SUCCESS) {
      return blocker;
    }
    RowBatch changes = operator.pollOutput();
    if (changes != null) {
      requireNonNull(pipeline).addChanges(changes);
      pipelines.addFlushSteps(steps);
    } else {
      // An operator can report errors without emitting a row.
      requireNonNull(pipeline).getErrors().addWaitStep(steps);
    }
    return null;
  }

  /** Returns true if there is no {@code blocker}. */
  private boolean reportProgress(
      @Nullable CompletableFuture<?> blocker, List<CompletableFuture<?>> blockers) {
    if (addBlocker(blocker, blockers)) {
      blockers.add(progress.recordWait());
      return false;
    }
    progress.recordProgress();
    return true;
  }

  private boolean readInput(OpenState open, List<CompletableFuture<?>> blockers) {
    switch (open.gate().poll()) {
      case null -> {
        return !addBlocker(open.gate().getBlockingFuture(), blockers);
      }
      case GateEvent.AlignedBarrier aligned -> barrier = aligned;
      case GateEvent.Rows rows -> {
        hasUnspilledInput = true;
        open.operator().addInput(senderInputs.get(rows.senderIndex()), rows.batch());
      }
    }
    return true;
  }

  /**
   * Returns false if the barrier has overtaken the trigger, which has the values of the next
   * interval.
   */
  private boolean finishStep(KeyedOperator operator) {
    CheckpointInterval first = deployment.getDeploy().interval();
    StreamCommand.Barrier command =
        node.output().isRewriting()
            ? new StreamCommand.Barrier(
                deployment.getId().number(), first.checkpointId(), first, false)
            : trigger.getAndSet(null);
    if (command == null) {
      return false;
    }
    GateEvent.AlignedBarrier aligned =
        requireNonNullElse(barrier, new GateEvent.AlignedBarrier(command.checkpointId(), 0, 0));
    if (aligned.checkpointId() != command.checkpointId()) {
      throw new IllegalStateException(
          "barrier %d does not match the trigger of checkpoint %d"
              .formatted(aligned.checkpointId(), command.checkpointId()));
    }
    barrier = null;
    CheckpointInterval next = command.nextInterval();
    finishing =
        new FinishingStep(
            aligned,
            next,
            operator.finishStep(
                next.getNowMicros(id.outputId()), next.getWatermarkMicros(id.outputId())),
            System.nanoTime() - triggerNanos,
            System.nanoTime());
    return true;
  }

  private void forwardBarrier(KeyedOperator operator, FinishingStep step) {
    long checkpointId = step.barrier().checkpointId();
    long cpuNanos = takeCpuNanos();
    long barrierNanos = System.nanoTime();
    List<RangeManifest> ranges = migration == null ? List.of() : migration.takeRemovedRanges();
    CompletableFuture<?> acknowledgement =
        deployment
            .watchFailure(
                id.outputId(),
                step.snapshot()
                    .thenApply(snapshot -> collectChanges(checkpointId, snapshot, ranges)))
            .thenAcceptBoth(
                pipelines.endInterval(steps),
                (changes, appends) ->
                    deployment.sendAcknowledgement(
                        new StreamReport.KeyGroupCheckpointed(
                            deployment.getId(),
                            checkpointId,
                            id,
                            changes,
                            appends,
                            step.barrier().alignmentNanos(),
                            step.barrier().maxBufferedBytes(),
                            cpuNanos,
                            new TaskPhases(
                                step.waitNanos(),
                                barrierNanos - step.startNanos(),
                                System.nanoTime() - barrierNanos))));
    progress.awaitAcknowledgement(acknowledgement);
    // No checkpoint would commit the merges that follow a rewrite.
    hasFinishedRewrite = node.output().isRewriting();
    if (!hasFinishedRewrite) {
      steps.addAction(() -> {
        startInterval(step.next());
        if (operator instanceof ViewScanOperator scan) {
          scan.startInterval(step.next());
        }
        operator.startMerges();
      });
    }
  }

  private StreamReport.StateChanges collectChanges(
      long checkpointId, StateSnapshot snapshot, List<RangeManifest> migratedRanges) {
    List<String> obsoletePaths = new ArrayList<>();
    snapshot.removedSegments().forEach(segment -> obsoletePaths.add(segment.blobLocation()));
    for (RangeManifest range : migratedRanges) {
      range
          .getSegments()
          .forEach(segment -> obsoletePaths.add(requireNonNull(segment.blobLocation())));
    }
    FileChanges dataChanges = viewWriter.takeChanges(Table.DATA, checkpointId, obsoletePaths);
    FileChanges errorChanges = viewWriter.takeChanges(Table.ERRORS, checkpointId, obsoletePaths);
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

package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.kafka.MissingOffsetsException;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.plan.CpuShare;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads this worker's partitions of one source for the subscriptions that are at about the same
 * offsets, and injects their barriers. It reads the next chunk when all have processed the current
 * one. If one keeps the others waiting, they move to a new task, and tasks that are near merge.
 *
 * <p>An output whose joined tables load slowly passes the barriers without events. It gets a
 * bounded reader, of the events that its snapshots are current for, and reads those before it loads
 * newer snapshots.
 */
final class SourceTask extends StreamTask {
  /** Merging two readers delays the one that is ahead by at most this many records. */
  private static final long MAX_MERGE_DISTANCE = 100_000;

  /** An output keeps its reader during a load of up to this long. */
  private static final Duration MAX_LOAD_WAIT = Duration.ofSeconds(3);

  /**
   * After a wait for a load, a barrier is delayed as long, up to this, so that events get a share.
   */
  private static final Duration MAX_BARRIER_DELAY = Duration.ofSeconds(1);

  /** A barrier waits this long for attached members to reach the same offsets. */
  private static final Duration MAX_CATCH_UP_WAIT = Duration.ofSeconds(5);

  private static final long SPLIT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final SourceTasks tasks;

  private final CpuShare cpuShare;
  private final boolean mayJoinOtherTask;
  private final List<Subscription> members;

  /** The members that have steps. */
  private final Deque<Subscription> busyMembers = new ArrayDeque<>();

  /** Received from other tasks, and waiting for the end of the current chunk. */
  private final List<Subscription> newMembers = new ArrayList<>();

  private final AtomicBoolean hasNotification = new AtomicBoolean(true);
  private @Nullable SharedReader reader;
  private boolean needsNewReader;

  /** Whether a member without steps can have a trigger, or need to stop or move. */
  private boolean needsMemberScan;

  private boolean hasPassedBarrier;
  private long eventCount;
  private long recordMillis = -1;
  private long splitCheckNanos = System.nanoTime();
  private CompletableFuture<Boolean> catchUpTimer = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> splitTimer = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> barrierTimer = CompletableFuture.completedFuture(true);

  SourceTask(SourceTasks tasks, List<Subscription> members, boolean mayJoinOtherTask) {
    this.tasks = tasks;
    this.members = new ArrayList<>(members);

    this.mayJoinOtherTask = mayJoinOtherTask;
    cpuShare = selectCpuShare();
  }

  static boolean isNear(OffsetTracker.ReadPosition first, OffsetTracker.ReadPosition second) {
    return first.getDistance(second) <= MAX_MERGE_DISTANCE;
  }

  CpuShare getCpuShare() {
    return cpuShare;
  }

  /** Thread-safe. */
  void postNotification() {
    hasNotification.set(true);
    wakeUp();
  }

  /** Reports a failure that has closed the task, and so all its members. */
  void reportFailure(Throwable failure) {
    members.stream()
        .map(Subscription::getDeployment)
        .distinct()
        .forEach(deployment ->
            deployment.reportFailure(
                getActiveOutputIds().stream().filter(deployment::hasOutput).toList(), failure));
  }

  @Override
  void open() {
    members.forEach(member -> member.attachTo(this));
    closeInactiveMembers();
    if (members.isEmpty()) {
      return;
    }
    OffsetTracker.ReadPosition position = getPosition(members.getFirst());
    moveMembers(member -> !isNear(position, getPosition(member)));
    if (mayJoinOtherTask && tryMerge()) {
      return;
    }
    needsNewReader = true;
  }

  @Override
  boolean makeProgress(List<CompletableFuture<?>> blockers) {
    if (hasNotification.getAndSet(false)) {
      newMembers.addAll(tasks.receiveMessages(this, members));
      closeInactiveMembers();
      needsMemberScan = true;
    }
    if (members.isEmpty()) {
      return true;
    }
    if (busyMembers.isEmpty() && (needsNewReader || !newMembers.isEmpty())) {
      replaceReader();
      return true;
    }
    if (needsMemberScan && reader != null) {
      scanMembers(blockers);
    }
    if (busyMembers.isEmpty()) {
      return members.isEmpty() || needsNewReader || continueReading(blockers);
    }
    splitIfDelayed();
    return runMemberStep(blockers);
  }

  @Override
  public boolean isFinished() {
    return members.isEmpty();
  }

  @Override
  public void close() {
    Resources.closeAll(
        reader,
        () -> Resources.closeAll(members),
        () -> tasks.removeTask(this),
        () -> {
          if (!newMembers.isEmpty()) {
            tasks.startTask(newMembers, true);
          }
        });
  }

  /** A reader for several resource groups runs at the highest of their weights. */
  private CpuShare selectCpuShare() {
    return members.stream()
        .map(Subscription::getCpuShare)
        .max(
            Comparator.comparingInt(CpuShare::weight)
                .thenComparing(CpuShare.DEFAULT::equals)
                .thenComparing(CpuShare::groupName))
        .orElseThrow();
  }

  private static OffsetTracker.ReadPosition getPosition(Subscription member) {
    return member.getPipeline().getReadPosition();
  }

  private SharedReader getReader() {
    return requireNonNull(reader);
  }

  /** Requires that no member has a step. */
  private void replaceReader() {
    OffsetTracker.ReadPosition position = getPosition(members.getFirst());
    boolean acceptsMembers = reader == null || !reader.isBounded();
    List<Subscription> rejected = new ArrayList<>();
    for (Subscription member : newMembers) {
      if (acceptsMembers
          && !members.getFirst().needsBoundedReader()
          && isNear(position, getPosition(member))) {
        member.attachTo(this);
        members.add(member);
        needsNewReader = true;
      } else {
        rejected.add(member);
      }
    }
    newMembers.clear();
    // A new member can have a trigger, or have stopped.
    hasNotification.set(true);
    if (!rejected.isEmpty()) {
      tasks.startTask(rejected, false);
    }
    if (!selectCpuShare().equals(cpuShare)) {
      moveMembers(_ -> true);
    } else if (needsNewReader) {
      openReader(members.size() == 1 && members.getFirst().needsBoundedReader());
    }
  }

  private void openReader(boolean isBounded) {
    needsNewReader = false;
    Resources.closeAll(reader);
    reader = null;
    List<EventPipeline> pipelines = members.stream().map(Subscription::getPipeline).toList();
    setActiveOutputIds(pipelines.stream().map(EventPipeline::getOutputId).toList());
    try {
      reader = new SharedReader(members.getFirst().getDeployment(), pipelines, isBounded);
    } catch (RuntimeException failure) {
      failActiveOutputs(failure);
      return;
    }
    if (isBounded) {
      members.getFirst().setNeedsBoundedReader(false);
      // The next barrier can bring newer tables, so it waits for the reader's end offsets.
      delayBarrier(
          CompletableFuture.anyOf(reader.getStartFuture(), startTimer(MAX_LOAD_WAIT.toNanos())));
    }
    if (catchUpTimer.isDone() && !haveEqualPositions()) {
      catchUpTimer = startTimer(MAX_CATCH_UP_WAIT.toNanos());
      delayBarrier(catchUpTimer);
    }
    for (Subscription member : members) {
      if (!member.hasStartedInterval()) {
        addIntervalStart(member, member.getDeployment().getDeploy().interval());
        busyMembers.add(member);
      }
    }
  }

  private boolean haveEqualPositions() {
    return members.stream()
            .filter(member -> member.getDeployment().isAttached())
            .map(SourceTask::getPosition)
            .distinct()
            .limit(2)
            .count()
        < 2;
  }

  /** Starts the barriers of the members without steps. */
  private void scanMembers(List<CompletableFuture<?>> blockers) {
    needsMemberScan = false;
    for (Subscription member : List.copyOf(members)) {
      if (!member.getSteps().isEmpty()) {
        continue;
      }
      if (member.needsBoundedReader()) {
        if (members.size() == 1) {
          needsNewReader = true;
        } else {
          moveMembers(member::equals);
        }
      } else if (member.hasTrigger()) {
        if (barrierTimer.isDone()) {
          member.addAction(() -> addCheckpoint(member));
          busyMembers.add(member);
        } else {
          needsMemberScan = true;
        }
      }
    }
    addBlocker(needsMemberScan ? barrierTimer : null, blockers);
  }

  private boolean runMemberStep(List<CompletableFuture<?>> blockers) {
    for (int count = busyMembers.size(); count > 0; count--) {
      Subscription member = busyMembers.remove();
      CompletableFuture<?> blocker = member.runStep();
      if (member.getSteps().isEmpty()) {
        needsMemberScan |= member.hasTrigger() || member.needsBoundedReader();
      } else {
        busyMembers.add(member);
      }
      if (!member.isActive()) {
        closeInactiveMembers();
        return true;
      }
      if (!addBlocker(blocker, blockers)) {
        return true;
      }
    }
    if (busyMembers.size() < members.size() + newMembers.size()) {
      splitTimer = splitTimer.isDone() ? startTimer(SPLIT_CHECK_NANOS) : splitTimer;
      blockers.add(splitTimer);
    }
    return false;
  }

  /** Requires that no member has a step. */
  private boolean continueReading(List<CompletableFuture<?>> blockers) {
    if (!catchUpTimer.isDone() && haveEqualPositions()) {
      catchUpTimer.complete(true);
      return true;
    }
    if (hasPassedBarrier) {
      hasPassedBarrier = false;
      tasks.setMonitoredPartitions(
          this,
          members.stream()
              .flatMap(member -> member.getPipeline().getMonitoredPartitionIds().stream())
              .collect(Collectors.toSet()));
      if (tryMerge()) {
        return true;
      }
    }
    if (splitIfDelayed()) {
      return true;
    }

    setActiveOutputIds(getReader().getOutputIds());
    try {
      return readChunk(blockers);
    } catch (RuntimeException failure) {
      failActiveOutputs(failure);
      return true;
    }
  }

  private boolean readChunk(List<CompletableFuture<?>> blockers) {
    PipelineGroup stages = members.getFirst().getPipeline().getStages();
    if (stages.isLoading()) {
      return !addBlocker(stages.continueLoad(), blockers);
    }
    if (getReader().isFinished()) {
      openReader(stages.hasNewTables());
      if (stages.hasNewTables() && reader != null) {
        stages.startLoad();
      }
      return true;
    }
    List<SharedReader.Events> decoded;
    try {
      decoded = getReader().pollEvents();
    } catch (MissingOffsetsException e) {
      setActiveOutputIds(getReader().listOutputsAtPosition(e.getPartitionIds()));
      throw e;
    }
    if (decoded.isEmpty()) {
      return !addBlocker(getReader().getBlockingFuture(), blockers);
    }
    SequencedMap<String, QueryException> errors =
        getReader().findFatalErrors(decoded.getFirst().chunk());
    if (!errors.isEmpty()) {
      setActiveOutputIds(List.copyOf(errors.keySet()));
      throw errors.sequencedValues().getFirst();
    }
    eventCount += decoded.getFirst().rows().rowCount();
    recordMillis = Math.max(recordMillis, decoded.getFirst().chunk().getLastTimestampMillis());
    for (Subscription member : members) {
      SharedReader.Events events =
          decoded.size() == 1
              ? decoded.getFirst()
              : decoded.stream()
                  .filter(candidate -> candidate.pipelines().contains(member.getPipeline()))
                  .findFirst()
                  .orElseThrow();
      member.addAction(() -> member.getPipeline().addEvents(events, member.getSteps()));
      busyMembers.add(member);
    }
    return true;
  }

  /** Fails the active outputs for a failure of the reader. The others get a new reader. */
  private void failActiveOutputs(RuntimeException failure) {
    Set<String> outputIds = Set.copyOf(getActiveOutputIds());
    for (Subscription member : members) {
      List<String> ownIds =
          member.getDeployment().getDeploy().outputs().stream()
              .map(output -> output.spec().outputId())
              .filter(outputIds::contains)
              .toList();
      if (!ownIds.isEmpty() || outputIds.isEmpty()) {
        member.reportFailure(ownIds, failure);
      }
    }
    needsNewReader = true;
    closeInactiveMembers();
  }

  private void addCheckpoint(Subscription member) {
    Subscription.Trigger trigger = member.takeTrigger();
    long startNanos = System.nanoTime();
    CheckpointInterval next = trigger.barrier().nextInterval();
    EventPipeline pipeline = member.getPipeline();
    StreamReport.OutputProgress progress =
        getReader().takeProgress(pipeline, next, tasks.getMonitor(member));
    CompletableFuture<List<StreamReport.AppendedFiles>> files =
        pipeline.getStages().endInterval(member.getSteps());
    member.addAction(() -> {
      long barrierNanos = System.nanoTime();
      long cpuNanos = takeCpuNanos();
      Subscription.divideCpuTime(cpuNanos, members);
      StreamReport.OutputProgress measuredProgress = progress.withCpuNanos(member.takeCpuNanos());
      long intervalEventCount = eventCount;
      eventCount = 0;
      long intervalRecordMillis = recordMillis;
      recordMillis = -1;
      Map<String, Boolean> reachability =
          getReader()
              .isReachable()
              .map(value -> Map.of(member.getSourceId(), value))
              .orElse(Map.of());
      long firstUnloadedId = pipeline.getStages().getFirstUnloadedId();
      hasPassedBarrier = true;

      // The next interval starts while the files of this one become durable. A failure of the files
      // has been reported.
      files.thenAccept(appends ->
          trigger
              .report()
              .complete(
                  new StreamReport.SourceCheckpointed(
                      member.getDeployment().getId(),
                      trigger.barrier().checkpointId(),
                      member.getDeployment().getDeploy().workerIndex(),
                      List.of(measuredProgress),
                      appends,
                      reachability,
                      intervalRecordMillis,
                      firstUnloadedId,
                      intervalEventCount,
                      cpuNanos,
                      new TaskPhases(
                          startNanos - trigger.arrivalNanos(),
                          barrierNanos - startNanos,
                          System.nanoTime() - barrierNanos))));
    });
    addIntervalStart(member, next);
  }

  private void addIntervalStart(Subscription member, CheckpointInterval interval) {
    member.addAction(() -> {
      member.startInterval(interval);
      PipelineGroup stages = member.getPipeline().getStages();
      if (!stages.hasNewTables()) {
        return;
      }
      if (getReader().isBounded()) {
        getReader().cancelUnlessStarted();
      } else {
        stages.startLoad();
        member.getSteps().addStep(new LoadWait(member));
      }
    });
  }

  /** Moves the fast members to a new task if another deployment delays them; returns true if so. */
  private boolean splitIfDelayed() {
    long nowNanos = System.nanoTime();
    if (nowNanos - splitCheckNanos < SPLIT_CHECK_NANOS / 2) {
      return false;
    }
    if (members.stream().noneMatch(Subscription::isSlow)) {
      splitCheckNanos = nowNanos;
      return false;
    }
    Set<LocalDeployment> remaining =
        members.stream()
            .filter(member -> !member.isFast() || member.needsBoundedReader())
            .map(Subscription::getDeployment)
            .collect(Collectors.toSet());
    Predicate<Subscription> isDelayed = member -> !remaining.contains(member.getDeployment());
    if (busyMembers.stream().anyMatch(isDelayed)) {
      // They finish the current chunk first.
      return false;
    }
    splitCheckNanos = nowNanos;
    if (!newMembers.isEmpty()) {
      tasks.startTask(List.copyOf(newMembers), false);
      newMembers.clear();
    }
    return moveMembers(isDelayed);
  }

  /** Sends all members to another task if one is near. */
  private boolean tryMerge() {
    boolean canShare =
        (reader == null || !reader.isBounded())
            && members.stream()
                .allMatch(member -> member.canShareReader() && !member.needsBoundedReader());
    if (!tasks.tryMerge(this, members, canShare ? getPosition(members.getFirst()) : null)) {
      return false;
    }
    members.clear();
    return true;
  }

  /** Starts a task for the selected members, which have no steps. Returns false for none. */
  private boolean moveMembers(Predicate<Subscription> isSelected) {
    List<Subscription> moved = removeMembers(isSelected);
    if (!moved.isEmpty()) {
      tasks.startTask(moved, false);
    }
    return !moved.isEmpty();
  }

  private void closeInactiveMembers() {
    Resources.closeAll(removeMembers(member -> !member.isActive()));
  }

  private List<Subscription> removeMembers(Predicate<Subscription> isSelected) {
    List<Subscription> removed = members.stream().filter(isSelected).toList();
    if (!removed.isEmpty()) {
      Set<Subscription> removedSet = Set.copyOf(removed);
      members.removeAll(removedSet);
      busyMembers.removeAll(removedSet);
      needsNewReader |= !members.isEmpty() && !selectCpuShare().equals(cpuShare);
      needsNewReader |=
          reader != null
              && !reader.removePipelines(
                  removed.stream()
                      .filter(Subscription::isOpen)
                      .map(Subscription::getPipeline)
                      .collect(Collectors.toSet()));
    }
    return removed;
  }

  private void delayBarrier(CompletableFuture<?> future) {
    barrierTimer = CompletableFuture.allOf(barrierTimer, future);
  }

  private static CompletableFuture<Boolean> startTimer(long nanos) {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS);
  }

  /** Runs a load until it ends, or for {@link #MAX_LOAD_WAIT}. */
  private final class LoadWait implements Step {
    private final Subscription member;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<?> timer = startTimer(MAX_LOAD_WAIT.toNanos());
    private @Nullable CompletableFuture<?> blocker;

    LoadWait(Subscription member) {
      this.member = member;
    }

    @Override
    public boolean runOnce() {
      PipelineGroup stages = member.getPipeline().getStages();
      if (stages.isLoading()) {
        if (!timer.isDone()) {
          blocker = stages.continueLoad();
          return false;
        }
        member.setNeedsBoundedReader(true);
      }
      delayBarrier(
          startTimer(Math.min(System.nanoTime() - startNanos, MAX_BARRIER_DELAY.toNanos())));
      return true;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return blocker == null ? null : CompletableFuture.anyOf(blocker, timer);
    }
  }
}

package io.crossdock.scheduler.stage;

import static com.google.common.base.Preconditions.checkState;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serializes the events of one job. Its lock is the job's own, so the layout or encoding of a large
 * job delays no other job. The events that have queued are applied together, and their consequences
 * are derived once. Thread-safe.
 */
final class JobMailbox implements RunningJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobMailbox.class);

  /** Bounds the time for which a worker that has reported waits for its next task. */
  private static final int MAX_EVENTS_PER_UPDATE = 256;

  private final JobCoordinator job;
  private final Executor executor;
  private final LongSupplier nanoClock;
  private final BiConsumer<JobMailbox, JobCoordinator> endListener;
  private final Queue<Consumer<JobCoordinator>> events = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private Map<Integer, Long> watchedRowLimits = Map.of();
  private CompletableFuture<Integer> oversizedStageId = new CompletableFuture<>();

  /** Fair, so that a cancellation or a summary waits for one update and not for an empty queue. */
  private final ReentrantLock lock = new ReentrantLock(true);

  JobMailbox(
      JobSpec spec,
      RetryBudgets budgets,
      ProjectionInventory projectionInventory,
      Supplier<PlacementMap> placement,
      Executor executor,
      LongSupplier nanoClock,
      BiConsumer<JobMailbox, JobCoordinator> endListener) {
    this.executor = executor;
    this.nanoClock = nanoClock;
    this.endListener = endListener;
    job =
        new JobCoordinator(
            spec, budgets, projectionInventory, placement, event -> postEvent(_ -> event.run()));
  }

  JobSpec getSpec() {
    return job.getSpec();
  }

  /** Adds an event that is applied before the next one. Takes no lock. */
  void enqueueEvent(Consumer<JobCoordinator> event) {
    events.add(event);
  }

  /** Applies the queued events on the executor. */
  void scheduleEvents() {
    if (isScheduled.compareAndSet(false, true)) {
      executor.execute(() -> runLocked(() -> isScheduled.set(false)));
    }
  }

  /** Applies {@code event} on the executor. */
  void postEvent(Consumer<JobCoordinator> event) {
    events.add(event);
    scheduleEvents();
  }

  /**
   * For an event loop: never waits for the lock. A small job's event is applied at once, because
   * that takes less time than to wake another thread.
   */
  void postReport(Consumer<JobCoordinator> event) {
    if (!job.hasCheapEvents() || lock.isHeldByCurrentThread() || !lock.tryLock()) {
      postEvent(event);
      return;
    }
    try {
      events.add(event);
      applyEvents();
    } finally {
      lock.unlock();
    }
  }

  /** Applies {@code event} on the caller's thread. */
  void runEvent(Consumer<JobCoordinator> event) {
    runLocked(() -> events.add(event));
  }

  private void runLocked(Runnable preparation) {
    lock.lock();
    try {
      preparation.run();
      // Otherwise a future's callback has raised this event in the middle of another.
      if (lock.getHoldCount() == 1) {
        applyEvents();
      }
    } finally {
      lock.unlock();
    }
  }

  private void applyEvents() {
    int precedingCount = events.size();
    while (!events.isEmpty() && !job.isEnded()) {
      job.advanceTime(nanoClock.getAsLong());
      try {
        for (int i = 0; i < MAX_EVENTS_PER_UPDATE && !events.isEmpty() && !job.isEnded(); i++) {
          events.remove().accept(job);
        }
        job.updateStages();
        checkOutputSizes();
      } catch (RuntimeException | AssertionError | StackOverflowError e) {
        LOGGER.error("The coordinator of job {} failed", getSpec().jobId(), e);
        job.endJob(QueryException.from(e), true);
      }
      if (job.isEnded()) {
        endListener.accept(this, job);
      }
      precedingCount -= MAX_EVENTS_PER_UPDATE;
      if (precedingCount <= 0 && !events.isEmpty() && !job.isEnded() && lock.hasQueuedThreads()) {
        scheduleEvents();
        return;
      }
    }
    if (job.isEnded()) {
      events.clear();
    }
  }

  private void checkOutputSizes() {
    watchedRowLimits.forEach((stageId, limit) -> {
      if (job.getStatistics().countOutputRows(stageId) > limit) {
        oversizedStageId.complete(stageId);
      }
    });
  }

  @Override
  public CompletableFuture<Integer> watchOutputSizes(Map<Integer, Long> rowLimits) {
    CompletableFuture<Integer> stageId = new CompletableFuture<>();
    postEvent(_ -> {
      watchedRowLimits = rowLimits;
      oversizedStageId = stageId;
    });
    return stageId;
  }

  private <T> T callLocked(Supplier<T> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  List<StageSummary> summarizeStages() {
    return callLocked(job::summarizeStages);
  }

  @Override
  public CompletableFuture<WriteResult> getCompletion() {
    return job.getCompletion();
  }

  @Override
  public CompletableFuture<Optional<SegmentRef>> requestNextOutput(boolean hasReadPrevious) {
    checkState(!lock.isHeldByCurrentThread(), "a callback of the job requested its output");
    return callLocked(() -> {
      applyEvents();
      CompletableFuture<Optional<SegmentRef>> output = job.requestOutput(hasReadPrevious);
      events.add(_ -> {});
      applyEvents();
      return output;
    });
  }

  @Override
  public CompletableFuture<?> getFirstClientWait() {
    return job.getResult().getFirstClientWait();
  }

  @Override
  public void reportOutputLost(SegmentId segment) {
    runEvent(_ -> job.handleOutputLost(segment));
  }

  @Override
  public JobPlan getPlan() {
    return getSpec().plan();
  }

  @Override
  public JobCounters getCounters() {
    return callLocked(job.getStatistics()::getCounters);
  }

  @Override
  public List<StageMetrics> getStageMetrics() {
    return callLocked(job.getStatistics()::getStageMetrics);
  }

  @Override
  public void cancel(QueryException reason) {
    runEvent(_ -> job.endJob(reason, true));
  }

  @Override
  public void abandon() {
    runEvent(_ ->
        job.endJob(
            new QueryException(SqlState.ADMIN_SHUTDOWN, "the job moves to a new epoch"), false));
  }
}

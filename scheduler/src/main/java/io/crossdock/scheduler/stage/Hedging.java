package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.scan.ScanInput;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.WorkloadClass;
import java.util.List;

/**
 * Moves a short query's work away from a worker that does not answer, long before that worker is
 * declared lost. See journal/hedged-attempts.md.
 */
final class Hedging {
  /** A query that has seen two ticks has run for at least 100 ms. */
  private static final int FIRST_PROBE_TICK = 2;

  /** An older query has more work to lose, and can wait for failure detection. */
  private static final int LAST_PROBE_TICK = 20;

  /** A wider query probes only after a tick in which no attempt has ended. */
  private static final int MAX_WORKERS_FOR_EARLY_PROBES = 32;

  private static final long MAX_CPU_NANOS_PER_WORKER = 1_000_000_000;

  /** A scan of this many rows per core ends sooner than a suspicion usually does. */
  static final long MAX_SHORT_SCAN_ROWS_PER_CORE = 8_000_000;

  private final JobPlan plan;
  private final JobWorkers workers;
  private final List<StageRun> stages;
  private final RetryBudgets budgets;
  private final boolean isEnabled;
  private long tickCount;
  private long lastCpuNanos;

  Hedging(JobSpec job, JobWorkers workers, List<StageRun> stages, RetryBudgets budgets) {
    plan = job.plan();
    this.workers = workers;
    this.stages = stages;
    this.budgets = budgets;
    isEnabled = job.workloadClass() == WorkloadClass.INTERACTIVE;
  }

  /** Returns whether tasks have become runnable. */
  boolean handleTick(long cpuNanos, boolean hasDeliveredRows) {
    long previousCpuNanos = lastCpuNanos;
    lastCpuNanos = cpuNanos;
    if (!isEnabled
        || ++tickCount < FIRST_PROBE_TICK
        || tickCount > LAST_PROBE_TICK
        || cpuNanos > MAX_CPU_NANOS_PER_WORKER * workers.getUsedWorkers().size()) {
      return false;
    }
    boolean hasMovedWork = false;
    if (workers.getUsedWorkers().size() <= MAX_WORKERS_FOR_EARLY_PROBES
        || cpuNanos == previousCpuNanos) {
      workers.getUsedWorkers().forEach(worker -> worker.getSuspicion().probeWorker());
    }
    for (WorkerSlots worker : workers.getLiveWorkers()) {
      if (worker.getSuspicion().isSuspected() && budgets.allowsHedges() && isShort(worker)) {
        stages.forEach(stage -> budgets.recordHedges(hedgeStage(stage, worker, hasDeliveredRows)));
        hasMovedWork = true;
      }
    }
    return hasMovedWork;
  }

  /**
   * The CPU time of running attempts is unknown. A query of many rows can still be a lookup, which
   * shows when only the attempts on {@code suspect} remain. A query on a projection is none.
   */
  private boolean isShort(WorkerSlots suspect) {
    long coreCount =
        workers.getLiveWorkers().stream().mapToLong(worker -> worker.getWorker().coreCount()).sum();
    return stages.stream()
            .filter(StageRun::hasCompleteInputs)
            .allMatch(stage ->
                stage.projectionInputs == null
                    && stage.countDrivers() == stage.countDriversOn(suspect))
        || plan.inputsByScanId().values().stream().mapToDouble(ScanInput::estimateRowCount).sum()
            <= (double) (MAX_SHORT_SCAN_ROWS_PER_CORE * coreCount);
  }

  /** Returns the number of tasks that get another attempt. */
  private static int hedgeStage(StageRun stage, WorkerSlots worker, boolean hasDeliveredRows) {
    boolean canRerun =
        !hasDeliveredRows || (!stage.stage.isIndeterminate() && stage.hasCompleteInputs());
    boolean hasReaders = stage.consumers.stream().anyMatch(consumer -> consumer.isNeeded);
    NodeAddress address = worker.getWorker().address();
    int taskCount = 0;
    boolean hasMovedOutput = false;
    for (Task task : stage.tasks) {
      if (task.attempts.size() == 1 && task.findAttemptOn(worker) != null) {
        taskCount += stage.allowsSpeculation() && stage.markStalled(task) ? 1 : 0;
      } else if (hasReaders
          && task.hasStoredOutput()
          && (canRerun || task.holders.size() > 1)
          && requireNonNull(task.output).holders().indexOf(address) == 0) {
        stage.avoidHolder(task, address);
        taskCount += task.committed == null ? 1 : 0;
        hasMovedOutput = true;
      }
    }
    if (hasMovedOutput) {
      // A reader that gets no new commit would wait until the worker is declared lost.
      taskCount +=
          stage.consumers.stream()
              .filter(consumer -> !consumer.receivesCommits())
              .mapToInt(StageRun::restartAttempts)
              .sum();
    }
    stage.getPendingTasks().expireQueue(worker.getWorker().name());
    return taskCount;
  }
}

package io.crossdock.execution.scheduler;

import io.crossdock.plan.CpuShare;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling policy. Classes run in priority order, except that a class earns credit at its
 * minimum share and spends it to run ahead of the others. Within a class, the job with the least
 * remaining work runs. A job keeps the rank of its estimate, so that all workers have the same
 * order. Without an estimate, or beyond it, the rank is the CPU time used since. See
 * journal/remaining-work.md. Not thread-safe.
 *
 * <p>Resource groups come between the two: within a class, the group with the least CPU time per
 * weight runs.
 *
 * <p>That order alone would starve a job for as long as shorter ones keep arriving. The oldest
 * runnable job of a class therefore earns credit too, at a fraction of the class's CPU time. So
 * does the shortest job that is past its deadline, which each job reaches by waiting and postpones
 * by running. Both rules apply later to a job with much remaining work.
 *
 * <p>Three rules favor queries for a bounded time. Short queries precede the turns of other groups
 * and of older jobs while they have credit, which other jobs' CPU time earns. All queries save
 * credit while none runs, so that a query need not wait for a checkpoint's burst. Batch jobs incur
 * debt while they run alone, so that they claim their share only from a query load that lasts.
 *
 * <p>A short batch job also competes with the queries for their turns. Otherwise, all small table
 * writes together would have one minimum share, and each would be many times slower than a query of
 * its size.
 */
public final class RunQueue<T> {
  private static final int STREAM = WorkloadClass.STREAM.ordinal();
  private static final int INTERACTIVE = WorkloadClass.INTERACTIVE.ordinal();
  private static final int BATCH = WorkloadClass.BATCH.ordinal();

  /** Queries nearly always have credit, so theirs counts last. */
  private static final int[] CREDIT_ORDER = {BATCH, STREAM, INTERACTIVE};

  /** Per thread and class. They bound how long a class can run ahead, and be passed over. */
  private static final long[] MAX_CREDIT_NANOS = {5_000_000, 25_000_000, 5_000_000};

  /** Covers a burst of heavy queries; see journal/cpu-scheduler.md. */
  private static final double MAX_BATCH_DISPLACEMENT_NANOS = 30e9;

  /** By class. Streams need none, because they take turns. */
  private static final double[] OLDEST_JOB_SHARES = {0, 0.25, 0.5};

  /** By class. With the oldest job's, they leave the shortest jobs at least a quarter. */
  private static final double[] OVERDUE_JOB_SHARES = {0, 0.4, 0.25};

  /** A job is overdue once it has waited this much longer than its CPU time justifies. */
  private static final long MAX_SLACK_NANOS = 5_000_000_000L;

  /** A job that gets a quarter of a core does not approach its deadline. */
  private static final int SLACK_PER_CPU_NANO = 4;

  /** Bounds the delay of a job whose estimate is far too high, such as one that ends at a limit. */
  private static final int MAX_RANK_PER_CPU_NANO = 8;

  /** A long job expects to wait, so it earns no credit during a burst of shorter ones. */
  private static final int GRACE_PER_REMAINING_NANO = 20;

  private static final long MAX_GRACE_NANOS = 60_000_000_000L;

  /** Per thread. With this debt, a job that ran alone does not delay a burst of short ones. */
  private static final long MAX_JOB_DEBT_NANOS = 25_000_000;

  /** Per thread. Without it, one long quantum would let the oldest job run ahead for seconds. */
  private static final long MAX_JOB_CREDIT_NANOS = 5_000_000;

  /** A query is short until it has used this CPU time on the worker. */
  private static final long SHORT_QUERY_NANOS = 100_000_000;

  /**
   * The credit of short queries, as a fraction of the CPU time of all other jobs. They spend it
   * also in their ordinary turns, so a flood of them has none.
   */
  private static final double SHORT_QUERY_SHARE = 0.15;

  /** Per thread. */
  private static final long MAX_SHORT_QUERY_CREDIT_NANOS = 250_000_000;

  /** A batch job is short until it has used this CPU time on the worker. */
  private static final long SHORT_BATCH_JOB_NANOS = 250_000_000;

  private static final Comparator<Job> BY_RANK = Comparator.comparingLong(job -> job.rankNanos);
  private static final Comparator<Job> BY_AGE =
      Comparator.<Job>comparingLong(job -> job.arrivalNanos + job.graceNanos)
          .thenComparingLong(job -> job.sequenceNumber);

  /** Per thread. A group that has used less than its share may run ahead by this much CPU time. */
  private static final long MAX_GROUP_CREDIT_NANOS = 250_000_000;

  /** The tasks of one job on this worker. */
  public static final class Job {
    final WorkloadClass workloadClass;
    long cpuNanos;
    CpuShare share = CpuShare.DEFAULT;

    // By class, the CPU time per weight of the job's group, whose jobs share the array.
    private long[] groupTimes = {};

    // The latest estimate of its remaining work, and the value of cpuNanos at that time.
    private long estimateNanos;
    private long cpuNanosAtEstimate;
    // The sort key, which stays fixed while the job is in a priority queue.
    private long rankNanos;
    // The time by which its remaining work postpones its arrival and its deadline.
    private long graceNanos;
    private long arrivalNanos;
    // The order of the jobs' first tasks, from 1.
    private long sequenceNumber;
    // Earned as the oldest or the shortest overdue runnable job, and spent by running.
    private long creditNanos;
    // The deadline while the job has queued tasks, and otherwise the wait that remains until it.
    private long deadlineNanos;
    private long slackNanos = MAX_SLACK_NANOS;
    // The running quanta of a short batch job that count towards the share of queries.
    private int interactiveQuantumCount;

    public Job(WorkloadClass workloadClass) {
      this.workloadClass = workloadClass;
    }
  }

  private final Map<Job, ArrayDeque<T>> tasksByJob = new HashMap<>();
  private final List<PriorityQueue<Job>> jobsByClass = new ArrayList<>();
  private final long[] creditNanos = new long[CREDIT_ORDER.length];
  private final long[] classCpuNanos = new long[CREDIT_ORDER.length];
  private final double[] minimumShares;
  private final long[] maxDebtNanos;

  private final int threadCount;
  private final LongSupplier clock;
  private long jobCount;
  private long lastChargeNanos;
  private long shortQueryCreditNanos;
  private final Comparator<Job> overdueFirst =
      Comparator.<Job, Boolean>comparing(job -> !isOverdue(job)).thenComparing(BY_RANK);
  private final Map<String, long[]> timesByGroup = new HashMap<>();

  /** By class, the highest group time at which a quantum has started. */
  private final long[] classTimes = new long[CREDIT_ORDER.length];

  /** {@code clock} returns monotonic nanoseconds. */
  public RunQueue(int threadCount, double batchShare, LongSupplier clock) {
    long originNanos = clock.getAsLong();
    this.clock = () -> clock.getAsLong() - originNanos;
    this.threadCount = threadCount;
    minimumShares = new double[] {0.25, 0.25, batchShare};
    maxDebtNanos =
        new long[] {5_000_000, 5_000_000, (long) (batchShare * MAX_BATCH_DISPLACEMENT_NANOS)};
    for (int i = 0; i < minimumShares.length; i++) {
      jobsByClass.add(new PriorityQueue<>(BY_RANK));
    }
  }

  /**
   * Adds a runnable task. Stream tasks never finish, so they always take turns.
   *
   * @param precedesOthers whether the task runs before its job's other tasks
   */
  public void addTask(Job job, T task, boolean precedesOthers) {
    ArrayDeque<T> tasks = tasksByJob.get(job);
    if (tasks == null) {
      tasks = new ArrayDeque<>();
      tasksByJob.put(job, tasks);
      job.deadlineNanos = clock.getAsLong() + job.slackNanos;
      if (job.sequenceNumber == 0) {
        job.sequenceNumber = ++jobCount;
        job.arrivalNanos = clock.getAsLong();
        job.groupTimes =
            timesByGroup.computeIfAbsent(job.share.groupName(), _ -> new long[CREDIT_ORDER.length]);
      }
      enqueueJob(job);
    }
    if (precedesOthers && job.workloadClass != WorkloadClass.STREAM) {
      tasks.addFirst(task);
    } else {
      tasks.addLast(task);
    }
  }

  /** Removes a task that was added and not yet polled. */
  public void removeTask(Job job, T task) {
    ArrayDeque<T> tasks = Objects.requireNonNull(tasksByJob.get(job));
    tasks.remove(task);
    if (tasks.isEmpty()) {
      removeJob(job);
      jobsByClass.get(job.workloadClass.ordinal()).remove(job);
    }
  }

  private void removeJob(Job job) {
    tasksByJob.remove(job);
    job.slackNanos = job.deadlineNanos - clock.getAsLong();
  }

  boolean isEmpty() {
    return tasksByJob.isEmpty();
  }

  /**
   * Removes and returns the next task to run, or returns null if there is none.
   *
   * @param isBatchPaused whether batch tasks run only on credit
   */
  public @Nullable T pollTask(boolean isBatchPaused) {
    int selectedClass = selectClass(isBatchPaused);
    if (selectedClass < 0) {
      return null;
    }
    Job groupJob = selectGroup(selectedClass);
    Job shortest = jobsByClass.get(INTERACTIVE).peek();
    Job job =
        selectedClass == INTERACTIVE
                && shortQueryCreditNanos > 0
                && isShortQuery(Objects.requireNonNull(shortest))
            ? shortest
            : selectJob(selectedClass, groupJob);
    jobsByClass.get(job.workloadClass.ordinal()).remove(job);
    job.interactiveQuantumCount += job.workloadClass.ordinal() == selectedClass ? 0 : 1;
    ArrayDeque<T> tasks = Objects.requireNonNull(tasksByJob.get(job));
    T task = tasks.remove();
    if (tasks.isEmpty()) {
      removeJob(job);
    } else {
      enqueueJob(job);
    }

    return task;
  }

  private Job selectJob(int classIndex, Job groupJob) {
    Job oldestJob = findFirstJob(classIndex, BY_AGE, groupJob, true);
    if (oldestJob.creditNanos > 0) {
      return oldestJob;
    }
    Job overdueJob = findFirstJob(classIndex, overdueFirst, groupJob, true);
    return overdueJob.creditNanos > 0
        ? overdueJob
        : findFirstJob(classIndex, BY_RANK, groupJob, true);
  }

  /** Charges a finished quantum to its job and class. Call it after the task was added again. */
  public void chargeQuantum(Job job, long cpuNanos) {
    int chargedClass = job.workloadClass.ordinal();
    shortQueryCreditNanos =
        Math.clamp(
            shortQueryCreditNanos
                + (isShortQuery(job) ? -cpuNanos : (long) (cpuNanos * SHORT_QUERY_SHARE)),
            -MAX_JOB_DEBT_NANOS * threadCount,
            MAX_SHORT_QUERY_CREDIT_NANOS * threadCount);
    job.cpuNanos += cpuNanos;
    classCpuNanos[chargedClass] += cpuNanos;
    if (jobsByClass.get(chargedClass).remove(job)) {
      enqueueJob(job);
    }
    if (job.interactiveQuantumCount > 0) {
      job.interactiveQuantumCount--;
      chargedClass = INTERACTIVE;
    }
    job.groupTimes[chargedClass] += cpuNanos / job.share.weight();
    Job oldestJob = findFirstJob(chargedClass, BY_AGE, job, true);
    lastChargeNanos = clock.getAsLong();
    if (oldestJob.arrivalNanos + oldestJob.graceNanos <= lastChargeNanos) {
      oldestJob.creditNanos += (long) (cpuNanos * OLDEST_JOB_SHARES[chargedClass]);
    }
    postponeDeadline(job, cpuNanos, lastChargeNanos);
    Job overdueJob = findFirstJob(chargedClass, overdueFirst, job, true);
    if (isOverdue(overdueJob)) {
      overdueJob.creditNanos += (long) (cpuNanos * OVERDUE_JOB_SHARES[chargedClass]);
    }
    job.creditNanos = Math.max(job.creditNanos - cpuNanos, -MAX_JOB_DEBT_NANOS * threadCount);
    overdueJob.creditNanos = Math.min(overdueJob.creditNanos, MAX_JOB_CREDIT_NANOS * threadCount);
    oldestJob.creditNanos = Math.min(oldestJob.creditNanos, MAX_JOB_CREDIT_NANOS * threadCount);
    for (int i = 0; i < creditNanos.length; i++) {
      boolean earnsCredit = i == chargedClass || i == INTERACTIVE || isWaiting(i);
      boolean spendsCredit = i == chargedClass && (i != INTERACTIVE || isWaiting(STREAM));
      long change =
          (earnsCredit ? (long) (cpuNanos * minimumShares[i]) : 0) - (spendsCredit ? cpuNanos : 0);
      creditNanos[i] =
          Math.clamp(
              creditNanos[i] + change,
              -maxDebtNanos[i] * threadCount,
              MAX_CREDIT_NANOS[i] * threadCount);
    }
  }

  static boolean isShortQuery(Job job) {
    return job.workloadClass == WorkloadClass.INTERACTIVE && job.cpuNanos < SHORT_QUERY_NANOS;
  }

  private boolean isOverdue(Job job) {
    return job.deadlineNanos + job.graceNanos < lastChargeNanos;
  }

  private void postponeDeadline(Job job, long cpuNanos, long nowNanos) {
    long slackNanos = tasksByJob.containsKey(job) ? job.deadlineNanos - nowNanos : job.slackNanos;
    job.slackNanos = Math.min(MAX_SLACK_NANOS, slackNanos + SLACK_PER_CPU_NANO * cpuNanos);
    job.deadlineNanos = nowNanos + job.slackNanos;
  }

  /** Expects {@code job} to end after {@code nanosPerThread} of further CPU time on each thread. */
  public void setRemainingWork(Job job, long nanosPerThread) {

    job.cpuNanosAtEstimate = job.cpuNanos;
    job.estimateNanos = Math.min(nanosPerThread, Long.MAX_VALUE / 2 / threadCount) * threadCount;
    if (jobsByClass.get(job.workloadClass.ordinal()).remove(job)) {
      enqueueJob(job);
    }
  }

  void clearBatchDebt() {
    creditNanos[BATCH] = Math.max(0, creditNanos[BATCH]);
  }

  long getCpuNanos(WorkloadClass workloadClass) {
    return classCpuNanos[workloadClass.ordinal()];
  }

  /** Returns the index of the class to run, or -1. */
  private int selectClass(boolean isBatchPaused) {
    for (int classIndex : CREDIT_ORDER) {
      if (isWaiting(classIndex) && creditNanos[classIndex] > 0) {
        return classIndex;
      }
    }
    for (int classIndex = 0; classIndex < creditNanos.length; classIndex++) {
      if (isWaiting(classIndex) && !(classIndex == BATCH && isBatchPaused)) {
        return classIndex;
      }
    }
    return -1;
  }

  /** Returns a waiting job of the group whose turn it is. */
  private Job selectGroup(int classIndex) {
    Job job =
        findFirstJob(
            classIndex,
            Comparator.comparingLong(other -> other.groupTimes[classIndex]),
            jobsByClass.get(classIndex).element(),
            false);
    job.groupTimes[classIndex] =
        Math.max(
            job.groupTimes[classIndex],
            classTimes[classIndex] - MAX_GROUP_CREDIT_NANOS * threadCount / job.share.weight());
    classTimes[classIndex] = Math.max(classTimes[classIndex], job.groupTimes[classIndex]);
    return job;
  }

  /** Returns the first of {@code candidate} and the jobs that wait for a turn of the class. */
  private Job findFirstJob(
      int classIndex, Comparator<Job> order, Job candidate, boolean staysInGroup) {
    Job first = candidate;
    for (Job job : jobsByClass.get(classIndex)) {
      first =
          (!staysInGroup || job.groupTimes == first.groupTimes) && order.compare(job, first) < 0
              ? job
              : first;
    }
    if (classIndex == INTERACTIVE) {
      for (Job job : jobsByClass.get(BATCH)) {
        if (job.cpuNanos < SHORT_BATCH_JOB_NANOS) {
          first =
              (!staysInGroup || job.groupTimes == first.groupTimes) && order.compare(job, first) < 0
                  ? job
                  : first;
        }
      }
    }
    return first;
  }

  private boolean isWaiting(int classIndex) {
    return !jobsByClass.get(classIndex).isEmpty();
  }

  private void enqueueJob(Job job) {
    long usedNanos = job.cpuNanos - job.cpuNanosAtEstimate;
    // Stream jobs rank by when they last ran: by total time, a new job would starve the old ones.
    job.rankNanos =
        job.workloadClass == WorkloadClass.STREAM
            ? classCpuNanos[job.workloadClass.ordinal()]
            : Math.min(
                Math.max(job.estimateNanos, usedNanos), MAX_RANK_PER_CPU_NANO * job.cpuNanos);
    job.graceNanos =
        GRACE_PER_REMAINING_NANO
            * Math.clamp(
                (job.estimateNanos - usedNanos) / threadCount,
                0,
                MAX_GRACE_NANOS / GRACE_PER_REMAINING_NANO);
    jobsByClass.get(job.workloadClass.ordinal()).add(job);
  }
}

package io.crossdock.metastore.job;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.CatalogObject;
import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The logged state of a job of CREATE JOB.
 *
 * @param settings those of the session that created the job
 * @param nextDueTime the first due time that has no run yet; null without a schedule, or while
 *     paused
 * @param runs the unfinished runs and the latest finished ones, in order. They run one at a time
 * @param predecessorName the job whose successful runs each queue a run of this one
 * @param isPaused whether only EXECUTE JOB queues runs
 */
public record DurableJob(
    String jobId,
    String name,
    String userName,
    String sql,
    SessionSettings settings,
    Instant createdAt,
    @Nullable CronSchedule schedule,
    @Nullable Instant nextDueTime,
    List<JobRun> runs,
    @Nullable String predecessorName,
    boolean isPaused)
    implements CatalogObject {

  /** Jobs by name. */
  public static final Keyspace<DurableJob> KEYSPACE =
      new Keyspace<>("batch_jobs", DurableJob.class);

  /** The stage layouts of running jobs, by {@link #buildLayoutKey}. */
  public static final Keyspace<StageLayout> LAYOUTS =
      new Keyspace<>("stage_layouts", StageLayout.class);

  public static final int MAX_UNFINISHED_RUNS = 1000;

  private static final int RETAINED_RUN_COUNT = 100;
  private static final int MAX_FAILED_BACKFILL_COUNT = 1_000;

  /** The job and all its runs are one value in a log entry. */
  private static final int MAX_RETAINED_SQL_LENGTH = 2_000_000;

  @Override
  public String id() {
    return jobId;
  }

  /**
   * Returns the job id under which workers, write intents and pins know the current statement of a
   * run.
   */
  public String getRunId(JobRun run) {
    return jobId
        + ".r"
        + run.runNumber()
        + (run.statementIndex() == 0 ? "" : ".s" + (run.statementIndex() + 1));
  }

  /** Returns the directory of the plans that the epochs of {@code run} store. */
  public String getPlanDirectory(JobRun run, MasterConfig config) {
    return config.resolveInWarehouse("_plans/" + getRunId(run));
  }

  public static String buildLayoutKey(String runId, int stageId) {
    return runId + "/" + stageId;
  }

  public Optional<JobRun> findRun(long runNumber) {
    return runs.stream().filter(run -> run.runNumber() == runNumber).findFirst();
  }

  public List<JobRun> getUnfinishedRuns() {
    return runs.stream().filter(run -> !run.state().isTerminal()).toList();
  }

  /**
   * Returns the runs of a backfill that failed, and whose scheduled time no later run has succeeded
   * for. The job counts as failed while there is one.
   */
  public List<JobRun> listFailedBackfills() {
    Map<Instant, JobRun> failedByTime = new LinkedHashMap<>();
    for (JobRun run : runs) {
      if (run.state() == JobState.SUCCEEDED) {
        failedByTime.remove(run.scheduledTime());
      } else if (run.state() == JobState.FAILED && run.isBackfill()) {
        failedByTime.put(run.scheduledTime(), run);
      }
    }
    return List.copyOf(failedByTime.values());
  }

  /** Returns the run whose outcome is the job's, given that {@code latest} has ended. */
  public JobRun selectReportedRun(JobRun latest) {
    return latest.state() == JobState.SUCCEEDED
        ? listFailedBackfills().stream().findFirst().orElse(latest)
        : latest;
  }

  /** Returns this job without an obligation to repeat the failed runs of a backfill. */
  public DurableJob withoutBackfills() {
    return withRuns(nextDueTime, runs.stream().map(JobRun::withoutBackfill).toList());
  }

  /**
   * Returns this job with one more queued run.
   *
   * @throws QueryException for a new backfill while too many failed ones must be retained
   */
  public DurableJob withNewRun(Instant scheduledTime, boolean isBackfill, Instant now) {
    Set<JobRun> failedBackfills = Set.copyOf(listFailedBackfills());
    if (isBackfill && !acceptsBackfill(scheduledTime)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "job \"%s\" has %d failed backfills; repeat them, or discard them with CANCEL JOB"
              .formatted(name, failedBackfills.size()));
    }
    List<JobRun> next = new ArrayList<>(runs);
    next.add(
        new JobRun(
            runs.isEmpty() ? 1 : runs.getLast().runNumber() + 1,
            JobState.QUEUED,
            scheduledTime,
            now,
            null,
            null,
            0,
            null,
            null,
            null,
            JobCounters.ZERO,
            isBackfill,
            0,
            null));
    next.subList(0, Math.max(0, next.size() - RETAINED_RUN_COUNT))
        .removeIf(run -> run.state().isTerminal() && !failedBackfills.contains(run));
    return withRuns(nextDueTime, next);
  }

  private boolean acceptsBackfill(Instant scheduledTime) {
    List<JobRun> failedBackfills = listFailedBackfills();
    return failedBackfills.size() < MAX_FAILED_BACKFILL_COUNT
        || failedBackfills.stream().anyMatch(run -> run.scheduledTime().equals(scheduledTime));
  }

  private boolean isQueueFull() {
    return getUnfinishedRuns().size() >= MAX_UNFINISHED_RUNS;
  }

  /** Like {@link #withNewRun}, for a statement. Throws 53000 if too many runs are unfinished. */
  public DurableJob withRequestedRun(Instant scheduledTime, boolean isBackfill, Instant now) {
    if (isQueueFull()) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "job \"%s\" already has %d unfinished runs".formatted(name, MAX_UNFINISHED_RUNS));
    }
    return withNewRun(scheduledTime, isBackfill, now);
  }

  /** Returns this job with a run for its next due time, which advances. */
  public DurableJob withDueRun(Instant now) {
    Instant dueTime = requireNonNull(nextDueTime);
    return withRuns(
        requireNonNull(schedule).getNextDueTime(dueTime), withNewRun(dueTime, false, now).runs());
  }

  /**
   * Returns this job with its schedule's zone as the setting TimeZone, which the first release
   * omitted. A schedule without TIME ZONE has UTC, and keeps the setting.
   */
  public DurableJob withScheduleTimeZone() {
    return schedule == null || schedule.timeZone().equals("UTC")
        ? this
        : new DurableJob(
            jobId,
            name,
            userName,
            sql,
            settings.withValue("timezone", schedule.timeZone()),
            createdAt,
            schedule,
            nextDueTime,
            runs,
            predecessorName,
            isPaused);
  }

  /** Returns what {@code run} executes. */
  public JobRun.Definition getDefinition(JobRun run) {
    return Objects.requireNonNullElse(
        run.replacedDefinition(), new JobRun.Definition(sql, settings));
  }

  /**
   * Each unfinished run keeps the definition with which it was queued.
   *
   * @throws QueryException if those definitions exceed {@link #MAX_RETAINED_SQL_LENGTH}
   */
  public DurableJob withDefinition(String newSql, SessionSettings newSettings) {
    if (newSql.equals(sql) && newSettings.equals(settings)) {
      return this;
    }
    if (getUnfinishedRuns().stream()
            .skip(1)
            .mapToLong(run -> getDefinition(run).sql().length())
            .sum()
        > MAX_RETAINED_SQL_LENGTH) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the statements of the queued runs of job \"%s\" exceed %d characters; wait for the runs, or cancel them"
              .formatted(name, MAX_RETAINED_SQL_LENGTH));
    }
    List<JobRun> newRuns =
        runs.stream()
            .map(run -> run.state().isTerminal() ? run : run.withDefinition(getDefinition(run)))
            .toList();
    return new DurableJob(
        jobId,
        name,
        userName,
        newSql,
        newSettings,
        createdAt,
        schedule,
        nextDueTime,
        newRuns,
        predecessorName,
        isPaused);
  }

  /** The due times up to {@code now} keep their runs. Those within a pause get none. */
  public DurableJob withTrigger(
      @Nullable CronSchedule newSchedule,
      @Nullable String newPredecessorName,
      boolean newIsPaused,
      Instant now) {
    Instant dueTime =
        newSchedule == null
            ? null
            : newSchedule.equals(schedule) && nextDueTime != null
                ? nextDueTime
                : newSchedule.getNextDueTime(findScheduleStart(newSchedule, now));
    return new DurableJob(
        jobId,
        name,
        userName,
        sql,
        settings,
        createdAt,
        newSchedule,
        newIsPaused ? null : dueTime,
        newIsPaused || !Objects.equals(newSchedule, schedule) ? withMissedRuns(now).runs : runs,
        newPredecessorName,
        newIsPaused);
  }

  /** Returns {@code now}, or the last due time with a run if the master's clock is behind it. */
  private Instant findScheduleStart(CronSchedule newSchedule, Instant now) {
    return runs.stream()
        .filter(run -> !run.isBackfill() && !run.scheduledTime().isAfter(run.submittedAt()))
        .map(JobRun::scheduledTime)
        .filter(time ->
            time.isAfter(now) && newSchedule.getNextDueTime(time.minusSeconds(1)).equals(time))
        .max(Instant::compareTo)
        .orElse(now);
  }

  /**
   * Queues a run for each due time up to {@code now}. One failed run reports those that do not fit.
   */
  private DurableJob withMissedRuns(Instant now) {
    DurableJob job = this;
    while (job.nextDueTime != null && !job.nextDueTime.isAfter(now)) {
      if (job.isQueueFull()) {
        return job.withRefusedRun(
            job.nextDueTime,
            false,
            new QueryException(
                SqlState.INSUFFICIENT_RESOURCES,
                "the due times from %s to %s got no run, because too many earlier runs were unfinished"
                    .formatted(job.nextDueTime, now)),
            now);
      }
      job = job.withDueRun(now);
    }
    return job;
  }

  /** Returns null if no run starts by itself. */
  public @Nullable String describeNextRun() {
    if (isPaused) {
      return "paused";
    } else if (predecessorName != null) {
      return "due after job " + predecessorName;
    }
    return nextDueTime == null
        ? null
        : (runs.isEmpty() ? "first due at " : "next due at ") + nextDueTime;
  }

  /** A new successor also writes this job's entry, so the listing needs no condition. */
  public List<String> listSuccessorNames(MetadataTransaction transaction) {
    return transaction.listWithoutCondition(KEYSPACE).values().stream()
        .filter(job -> name.equals(job.predecessorName))
        .map(DurableJob::name)
        .toList();
  }

  /** Returns whether the owner of this job may use {@code predecessor} as its trigger. */
  public boolean canFollow(DurableJob predecessor, MetadataView view) {
    return new AccessControl(view, userName).canActAs(predecessor.userName);
  }

  /** Returns this job with the run that follows {@code finished} of {@code predecessor}. */
  private DurableJob withRunAfter(
      DurableJob predecessor, JobRun finished, MetadataView view, Instant now) {
    Instant scheduledTime = finished.scheduledTime();
    // This runs in the commit of the predecessor, which a refused backfill must not fail.
    boolean isBackfill = finished.isBackfill() && acceptsBackfill(scheduledTime);
    if (!canFollow(predecessor, view)) {
      return withRefusedRun(
          scheduledTime,
          isBackfill,
          new QueryException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "role \"%s\" must be owner of job \"%s\" to run after it"
                  .formatted(userName, predecessor.name)),
          now);
    }
    return isQueueFull()
        ? withRefusedRun(
            scheduledTime,
            isBackfill,
            new QueryException(
                SqlState.INSUFFICIENT_RESOURCES, "too many earlier runs are unfinished"),
            now)
        : withNewRun(scheduledTime, isBackfill, now);
  }

  private DurableJob withRefusedRun(
      Instant scheduledTime, boolean isBackfill, QueryException reason, Instant now) {
    DurableJob next = withNewRun(scheduledTime, isBackfill, now);
    return next.withRun(next.runs.getLast().withOutcome(reason, JobCounters.ZERO, now));
  }

  public DurableJob withRun(JobRun changed) {
    return withRuns(
        nextDueTime,
        runs.stream().map(run -> run.runNumber() == changed.runNumber() ? changed : run).toList());
  }

  private DurableJob withRuns(@Nullable Instant dueTime, List<JobRun> newRuns) {
    return new DurableJob(
        jobId,
        name,
        userName,
        sql,
        settings,
        createdAt,
        schedule,
        dueTime,
        List.copyOf(newRuns),
        predecessorName,
        isPaused);
  }

  /**
   * Ends {@code run}, and frees all that it holds. Its write is aborted unless {@code transaction}
   * has committed it.
   *
   * @param failure null for success
   * @return the job as stored
   */
  public DurableJob finishRun(
      MetadataTransaction transaction,
      JobRun run,
      @Nullable QueryException failure,
      JobCounters counters,
      Instant now,
      MasterConfig config) {
    releaseStatement(transaction, run, config);
    DurableJob next = withRun(run.withOutcome(failure, counters, now));
    transaction.put(KEYSPACE, name, next);
    if (failure == null) {
      for (String successorName : listSuccessorNames(transaction)) {
        transaction
            .get(KEYSPACE, successorName)
            .ifPresent(successor -> successor.queueRunAfter(this, run, transaction, now));
      }
    }
    return next;
  }

  /** Unlike PAUSE JOB, a restore only delays the runs. */
  private void queueRunAfter(
      DurableJob predecessor, JobRun finished, MetadataTransaction transaction, Instant now) {
    boolean isHeld = RestoreHold.isHeld(transaction, jobId);
    if ((isPaused && !isHeld) || !predecessor.name.equals(predecessorName)) {
      return;
    }
    DurableJob next = withRunAfter(predecessor, finished, transaction, now);
    transaction.put(KEYSPACE, name, next);
    if (isHeld) {
      RestoreHold.holdRuns(transaction, next);
    }
  }

  /** Ends a statement of {@code run} other than its last, whose effect {@code transaction} has. */
  public void finishStatement(
      MetadataTransaction transaction, JobRun run, JobCounters counters, MasterConfig config) {
    releaseStatement(transaction, run, config);
    transaction.put(KEYSPACE, name, withRun(run.withNextStatement(counters)));
  }

  private void releaseStatement(MetadataTransaction transaction, JobRun run, MasterConfig config) {
    String runId = getRunId(run);
    WriteIntent.abortWrite(transaction, runId);
    transaction.remove(DurablePin.KEYSPACE, runId);
    transaction.list(LAYOUTS).keySet().stream()
        .filter(key -> key.startsWith(runId + "/"))
        .forEach(key -> transaction.remove(LAYOUTS, key));
    if (run.runNumber() == getUnfinishedRuns().getFirst().runNumber()) {
      // A plan is written before its location is logged, and the second deletion removes a late
      // one.
      Garbage.addDirectory(transaction, getPlanDirectory(run, config));
    }
  }
}

package io.crossdock.scheduler.job;

import com.google.common.base.Ascii;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.history.ValueErasure;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.transaction.TransactionJob;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Transport;
import io.crossdock.scheduler.admission.AdmissionController;
import io.crossdock.scheduler.admission.DemandEstimator;
import io.crossdock.scheduler.admission.DemandQueue;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.JobSpec;
import io.crossdock.scheduler.stage.QueryScheduler;
import io.crossdock.scheduler.stage.RecentQueries;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits and starts the jobs of this master's sessions, and remembers the recent ones. */
public final class JobRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRegistry.class);
  private static final int MAX_REMEMBERED_SQL_LENGTH = 4000;

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

  /** Planning again costs a few percent of this time. */
  private static final Duration MAX_PLAN_AGE = Duration.ofSeconds(1);

  /** Two rounds of the masters' exchange of demands. */
  private static final long DEMAND_PROPAGATION_MILLIS = 600;

  /**
   * Asks a master to cancel one of its session jobs, if it is of the role with {@code userName} and
   * {@code roleId}, or that role is a superuser.
   */
  public record CancelSessionJob(
      String jobId, String userName, @Nullable String roleId, boolean isSuperuser) {
    boolean isAllowed(String ownerName, @Nullable String ownerRoleId) {
      return isSuperuser || (userName.equals(ownerName) && Objects.equals(roleId, ownerRoleId));
    }
  }

  /** The reply to {@link CancelSessionJob}. */
  public record CancelReply(boolean wasActive) {}

  /**
   * The queries of a durable job's run. They are reported as that run, and not as jobs of their
   * own.
   */
  public static final class RunQueries {
    private static final ScopedValue<RunQueries> CURRENT = ScopedValue.newInstance();

    private final String runId;
    private volatile @Nullable TrackedJob latest;
    private volatile boolean holdsPermit = true;

    public RunQueries(String runId) {
      this.runId = runId;
    }

    /**
     * Makes the later queries count towards the resource group, as the run's permit no longer does.
     */
    public void markPermitReleased() {
      holdsPermit = false;
    }

    /** Runs {@code action}, and takes the jobs that it enqueues. */
    public void collectQueries(Runnable action) {
      ScopedValue.where(CURRENT, this).run(action);
    }

    /** Returns those of the latest query; see {@link ValueErasure}. */
    public @Nullable String getTableKeys() {
      TrackedJob query = latest;
      return query == null ? null : query.tableKeys;
    }

    public JobCounters getCounters() {
      return Optional.ofNullable(latest)
          .map(query -> query.running)
          .map(RunningJob::getCounters)
          .orElse(JobCounters.ZERO);
    }

    public @Nullable String getQueueReason() {
      TrackedJob query = latest;
      return query == null || query.startedAt != null ? null : query.getQueueReason();
    }
  }

  /** A job from its admission request to its end. One thread drives it, but any may finish it. */
  public final class TrackedJob implements TransactionJob {
    private final String jobId;

    /** The id of the statement's row in {@code system.jobs}. */
    private final String statementId;

    private final WorkloadClass workloadClass;
    private final String userName;
    private final @Nullable String roleId;
    private final String sql;
    private final Instant submittedAt = Instant.now();
    private final boolean isListed = !RunQueries.CURRENT.isBound();
    private final AdmissionController.Permit permit;
    private final Cancellation cancellation;
    private volatile @Nullable Instant startedAt;
    private volatile @Nullable RunningJob running;
    private volatile DemandQueue.@Nullable Permit demandPermit;
    private volatile @Nullable String tableKeys;
    private @Nullable JobPlan plan;
    private @Nullable QueryException cancellationError;
    private boolean isCommitting;
    private boolean isStep;
    private int executionCount = 1;
    private volatile JobCounters replacedCounters = JobCounters.ZERO;

    private TrackedJob(
        String jobId,
        String statementId,
        WorkloadClass workloadClass,
        String userName,
        @Nullable String roleId,
        String sql,
        Cancellation cancellation) {
      this.cancellation = cancellation;
      this.jobId = jobId;
      this.statementId = statementId;
      this.workloadClass = workloadClass;
      this.userName = userName;
      this.roleId = roleId;
      this.sql = Ascii.truncate(sql, MAX_REMEMBERED_SQL_LENGTH, "...");
      permit =
          RunQueries.CURRENT.isBound() && RunQueries.CURRENT.get().holdsPermit
              ? admission.requestNestedAdmission(workloadClass, userName)
              : admission.requestAdmission(workloadClass, userName, /* canBeRefused= */ isListed);
    }

    /**
     * Declares that the statement, which {@link #trackPlanning} lists, continues after this job.
     */
    public synchronized void markAsStep() {
      isStep = true;
    }

    /**
     * Blocks until the job is admitted, then starts its tasks.
     *
     * @param refresher returns the plan to run after a long time in the queue
     */
    public RunningJob start(JobPlan plan, UnaryOperator<JobPlan> refresher) {
      tableKeys = ValueErasure.buildTableKeys(plan.plan());
      cancellation.waitFor(permit.getAdmission());
      DemandQueue.Permit granted = waitForPermit(requestResources(plan, workloadClass, userName));
      startedAt = Instant.now();
      boolean isStale = Duration.between(submittedAt, startedAt).compareTo(MAX_PLAN_AGE) > 0;
      return submitJob(jobId, isStale ? refresher.apply(plan) : plan, granted);
    }

    /**
     * Starts a query or write again after it has failed for lack of disk space, which an estimate
     * or the concurrent admission by another master can cause. Blocks until no other large job
     * runs.
     */
    public RunningJob restartAlone(RunningJob failed) {
      failed.release();
      releasePermits();
      LOGGER.info("Job {} found the disks full, and waits to run alone", jobId);
      JobDemand demand = new JobDemand(workloadClass, 0, 0, Long.MAX_VALUE);
      while (true) {
        DemandQueue.Permit granted = waitForPermit(demandQueue.requestPermit(userName, demand));
        waitMillis(DEMAND_PROPAGATION_MILLIS);
        if (granted.isAloneOnDisk()) {
          return submitJob(jobId + "." + ++executionCount, failed.getPlan(), granted);
        }
        granted.close();
        waitMillis(ThreadLocalRandom.current().nextLong(4 * DEMAND_PROPAGATION_MILLIS));
      }
    }

    /** Stops {@code previous}, and runs {@code newPlan} under the same admission. Can block. */
    public RunningJob restartWithPlan(RunningJob previous, JobPlan newPlan) {
      running = null;
      previous.release();
      replacedCounters = replacedCounters.addCounters(previous.getCounters());
      Optional.ofNullable(demandPermit).ifPresent(DemandQueue.Permit::close);
      return submitJob(
          jobId + "." + ++executionCount,
          newPlan,
          waitForPermit(requestResources(newPlan, workloadClass, userName)));
    }

    private void waitMillis(long durationMillis) {
      cancellation.waitFor(
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, durationMillis, TimeUnit.MILLISECONDS));
    }

    private DemandQueue.Permit waitForPermit(DemandQueue.Permit requested) {
      demandPermit = requested;
      closeIfFinished(requested);
      cancellation.waitFor(requested.getAdmission());
      return requested;
    }

    private RunningJob submitJob(String executionId, JobPlan plan, DemandQueue.Permit granted) {
      RunningJob job =
          scheduler.submitJob(
              new JobSpec(
                  executionId,
                  workloadClass,
                  plan,
                  null,
                  userName,
                  roleId,
                  admission.resolveGroup(userName).getCpuShare()));
      running = job;
      this.plan = plan;
      cancellation.addListener(job::cancel);
      // A client that reads its result slowly, or not at all, does not keep other jobs queued.
      CompletableFuture.anyOf(job.getCompletion(), job.getFirstClientWait())
          .whenComplete((_, _) -> {
            if (running == job) {
              permit.close();
            }
            granted.close();
          });
      return job;
    }

    @Override
    public synchronized void startCommit() {
      if (cancellationError != null) {
        throw cancellationError;
      }
      isCommitting = true;
    }

    private boolean tryCancel(QueryException error) {
      synchronized (this) {
        if (isCommitting) {
          return false;
        }
        cancellationError = error;
      }
      cancellation.cancel(error);
      return true;
    }

    private synchronized void closeIfFinished(DemandQueue.Permit requested) {
      if (activeJobs.get(jobId) != this) {
        requested.close();
        throw new QueryException(
            SqlState.QUERY_CANCELED, "job %s ended before its admission".formatted(jobId));
      }
    }

    private void releasePermits() {
      permit.close();
      Optional.ofNullable(demandPermit).ifPresent(DemandQueue.Permit::close);
    }

    private @Nullable String getQueueReason() {
      DemandQueue.Permit requested = demandPermit;
      return requested == null ? permit.getQueueReason() : requested.getQueueReason();
    }

    /** Releases the job and records its outcome: success if {@code error} is null. Idempotent. */
    @Override
    public synchronized void finish(@Nullable QueryException error) {
      if (activeJobs.get(jobId) != this) {
        return;
      }
      RunningJob job = running;
      if (job != null) {
        job.release();
      }
      releasePermits();
      JobSummary summary = buildSummary(JobState.ofOutcome(error), error);
      if (error != null) {
        LOGGER.info(
            "Job {} of user {} ended with {} after {} ms: {}",
            jobId,
            userName,
            error.getSqlState().getCode(),
            summary.elapsedMs(),
            error.getLoggedMessage());
      } else if (workloadClass == WorkloadClass.BATCH) {
        LOGGER.info(
            "Job {} of user {} succeeded after {} ms", jobId, userName, summary.elapsedMs());
      } else if (plan != null) {

        recentQueries.addQuery(plan, summary.counters().cpuMs());
      }
      synchronized (history) {
        activeJobs.remove(jobId);
        if (isListed) {
          history.finishJob(cancellation, summary, isStep);
        }
      }
    }

    private JobSummary buildSummary(JobState state, @Nullable QueryException error) {
      Instant now = Instant.now();
      RunningJob job = running;
      return new JobSummary(
          jobId,
          null,
          workloadClass == WorkloadClass.BATCH ? JobKind.BATCH : JobKind.QUERY,
          state,
          userName,
          sql,
          error == null ? null : error.getMessage(),
          state == JobState.QUEUED ? getQueueReason() : null,
          submittedAt,
          Duration.between(submittedAt, Objects.requireNonNullElse(startedAt, now)).toMillis(),
          Duration.between(submittedAt, now).toMillis(),
          job == null ? replacedCounters : replacedCounters.addCounters(job.getCounters()),
          roleId,
          tableKeys);
    }
  }

  private final AdmissionController admission;

  private final DemandQueue demandQueue;
  private final QueryScheduler scheduler;
  private final RecentQueries recentQueries;

  private final Map<String, TrackedJob> activeJobs = new ConcurrentHashMap<>();
  private final StatementHistory history = new StatementHistory();

  public JobRegistry(
      AdmissionController admission,
      DemandQueue demandQueue,
      QueryScheduler scheduler,
      RecentQueries recentQueries,
      Transport transport) {
    this.recentQueries = recentQueries;
    this.admission = admission;
    this.demandQueue = demandQueue;
    this.scheduler = scheduler;
    transport.registerHandler(
        CancelSessionJob.class,
        (request, context) -> context.reply(new CancelReply(cancelLocalJob(request))));
  }

  /** {@code listener} receives each finished job, and must not block. */
  public void setFinishListener(Consumer<JobSummary> listener) {
    history.setFinishListener(listener);
  }

  /** Returns whether this master or one of {@code peers} had the job and cancelled it. Blocks. */
  public boolean cancelJob(CancelSessionJob request, List<Connection> peers) {
    return cancelLocalJob(request)
        || peers.stream()
            .anyMatch(peer ->
                peer.request(Lane.CONTROL, request, CancelReply.class, PEER_TIMEOUT)
                    .handle(
                        (response, failure) -> failure == null && response.message().wasActive())
                    .join());
  }

  private boolean cancelLocalJob(CancelSessionJob request) {
    QueryException error =
        new QueryException(
            SqlState.QUERY_CANCELED,
            "canceling statement due to CANCEL JOB by " + request.userName());
    Optional<TrackedJob> active =
        activeJobs.values().stream()
            .filter(
                job -> job.jobId.equals(request.jobId()) || job.statementId.equals(request.jobId()))
            .findAny();
    if (active.isPresent()) {
      TrackedJob job = active.get();
      return request.isAllowed(job.userName, job.roleId) && job.tryCancel(error);
    }
    Optional<Cancellation> statement =
        history.findPlanningStatement(row ->
            row.jobId().equals(request.jobId()) && request.isAllowed(row.userName(), row.roleId()));
    statement.ifPresent(cancellation -> cancellation.cancel(error));
    return statement.isPresent();
  }

  /**
   * Lists a statement whose planning evaluates queries, from now until its end. The ids of its jobs
   * start with {@code statementId}. A later call for the same statement has no effect.
   */
  public void trackPlanning(
      String statementId,
      String userName,
      @Nullable String roleId,
      String sql,
      Cancellation cancellation) {
    if (!RunQueries.CURRENT.isBound()
        && history.startPlanning(
            cancellation, createEmptyRow(statementId, userName, roleId, sql))) {
      cancellation.addEndListener(() -> history.endStatement(cancellation));
    }
  }

  /** Returns whether {@link #trackPlanning} lists the statement, and it has no outcome yet. */
  public boolean isPlanningTracked(Cancellation cancellation) {
    return history.findStatementId(cancellation).isPresent();
  }

  private static JobSummary createEmptyRow(
      String jobId, String userName, @Nullable String roleId, String sql) {
    return new JobSummary(
        jobId,
        null,
        JobKind.QUERY,
        JobState.RUNNING,
        userName,
        Ascii.truncate(sql, MAX_REMEMBERED_SQL_LENGTH, "..."),
        null,
        null,
        Instant.now(),
        0,
        0,
        JobCounters.ZERO,
        roleId,
        null);
  }

  /** Enqueues an admitted job for memory and disk space. The caller must close the permit. */
  public DemandQueue.Permit requestResources(
      JobPlan plan, WorkloadClass workloadClass, String userName) {
    return demandQueue.requestPermit(
        userName,
        DemandEstimator.estimateDemand(plan, workloadClass)
            .withGroupName(admission.resolveGroup(userName).name()));
  }

  /** Enqueues a job, which the caller must finish. Throws 53000 if the queue is full. */
  public TrackedJob enqueueJob(
      String jobId,
      WorkloadClass workloadClass,
      String userName,
      @Nullable String roleId,
      String sql,
      Cancellation cancellation) {
    RunQueries run = RunQueries.CURRENT.isBound() ? RunQueries.CURRENT.get() : null;
    Optional<String> statementId = history.findStatementId(cancellation);
    Optional<String> prefix = run == null ? statementId : Optional.of(run.runId);
    String executionId =
        prefix.filter(id -> !id.equals(jobId)).map(id -> id + "." + jobId).orElse(jobId);
    TrackedJob job =
        new TrackedJob(
            executionId,
            statementId.orElse(executionId),
            workloadClass,
            userName,
            roleId,
            sql,
            cancellation);
    synchronized (history) {
      activeJobs.put(job.jobId, job);
      history.startJob(cancellation);
    }
    if (run != null) {
      run.latest = job;
    }
    return job;
  }

  /** Returns the id of the row that {@link #trackPlanning} has added, which no job has had yet. */
  public Optional<String> findStatementId(Cancellation cancellation) {
    return history.findStatementId(cancellation);
  }

  /** Lists a query that has failed outside a job, unless one of its jobs reports the outcome. */
  public void recordFailure(
      String jobId,
      String userName,
      @Nullable String roleId,
      String sql,
      Cancellation cancellation,
      QueryException error) {
    if (!RunQueries.CURRENT.isBound()) {
      history.failStatement(
          cancellation,
          createEmptyRow(jobId, userName, roleId, sql)
              .withCurrentState(JobState.ofOutcome(error), error.getMessage()));
    }
  }

  /** Lists a job of a lost master as failed. */
  public void recordInterruption(JobSummary job, String error) {
    history.failStatement(new Cancellation(), job.withCurrentState(JobState.FAILED, error));
  }

  /** Returns the recently finished jobs, oldest first, and then the active ones. */
  public List<JobSummary> listJobs() {
    List<JobSummary> summaries;
    List<TrackedJob> jobs;
    synchronized (history) {
      summaries = new ArrayList<>(history.listRows());
      jobs = activeJobs.values().stream().filter(job -> job.isListed).toList();
    }
    // A summary waits for its job's lock, and every new statement for that of the history.
    for (TrackedJob job : jobs) {
      boolean isQueued = job.startedAt == null || job.getQueueReason() != null;
      JobSummary summary = job.buildSummary(isQueued ? JobState.QUEUED : JobState.RUNNING, null);
      summaries.add(history.addEarlierSteps(job.cancellation, summary));
    }
    return summaries;
  }
}

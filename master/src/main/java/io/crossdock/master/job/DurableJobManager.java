package io.crossdock.master.job;

import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.job.JobRun;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.job.RestoreHold;
import io.crossdock.metastore.lease.JobKind;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.Response;
import io.crossdock.scheduler.admission.AdmissionController;
import io.crossdock.scheduler.job.JobSummary;
import io.crossdock.scheduler.stage.QueryScheduler;
import io.crossdock.vector.memory.HeapGuard;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Starts the due and queued runs of the durable jobs whose leases this master holds. */
public final class DurableJobManager implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration HEAP_SAMPLE_INTERVAL = Duration.ofMillis(50);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Asks a job's owner for its {@link RunProgress}. */
  public record GetRunProgress(String jobId) {}

  /** What only the owner knows of a job's current run. */
  public record RunProgress(@Nullable String queueReason, JobCounters counters) {}

  /** One row of {@code system.job_runs}. */
  public record RunRow(
      String jobId,
      String jobName,
      long runNumber,
      JobState state,
      Instant scheduledTime,
      @Nullable Instant startedAt,
      @Nullable Instant finishedAt,
      long epoch,
      @Nullable String sqlState,
      @Nullable String error,
      JobCounters counters,
      int statementNumber) {}

  private final StatementServices services;
  private final MetadataLog log;
  private final QueryScheduler scheduler;
  private final AdmissionController admission;
  private final Map<String, RunExecution> executionsByJobId = new ConcurrentHashMap<>();
  private final Map<String, Integer> ioRetryCountsByRunId = new ConcurrentHashMap<>();
  private final PeriodicTask checker = new PeriodicTask();
  private final PeriodicTask heapSampler = new PeriodicTask();

  /** Planning requires more headroom, so a statement that fills the heap there fails first. */
  private final RunHeapMonitor heapMonitor =
      new RunHeapMonitor(HEAP_BYTES / 8, () -> !HeapGuard.hasHeadroom(HEAP_BYTES / 16));

  public DurableJobManager(
      StatementServices services, QueryScheduler scheduler, AdmissionController admission) {
    this.services = services;
    this.scheduler = scheduler;
    this.admission = admission;
    log = services.context().log();
    services
        .context()
        .transport()
        .registerHandler(
            GetRunProgress.class,
            (request, context) -> context.reply(getLocalProgress(request.jobId())));
  }

  public void start() {
    log.addListener(_ -> checker.requestRun());
    checker.start("durable-jobs", CHECK_INTERVAL, this::checkJobs);
    heapSampler.start("run-heap-monitor", HEAP_SAMPLE_INTERVAL, heapMonitor::sampleRuns);
  }

  private void checkJobs() {
    // The snapshot is read second, so that it includes the commits of executions that have ended.
    Map<String, RunExecution> executions = Map.copyOf(executionsByJobId);
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    executions.values().forEach(execution -> execution.stopIfObsolete(snapshot));
    // The clock must also see the steps while this master has no job.
    Instant now = services.scheduleClock().getConfirmedTime();
    for (DurableJob job : snapshot.list(DurableJob.KEYSPACE).values()) {
      JobLease lease = snapshot.get(JobLease.KEYSPACE, job.jobId()).orElseThrow();
      if (lease.masterName().equals(services.masters().getLocalName())
          && lease.masterIncarnation() == services.masters().getIncarnation()
          && !executions.containsKey(job.jobId())
          && job.getUnfinishedRuns().stream()
              .noneMatch(run -> RestoreHold.isHeld(snapshot, job, run))) {
        advanceJob(job, lease, now);
      }
    }
  }

  private void advanceJob(DurableJob job, JobLease lease, Instant now) {
    List<JobRun> unfinished = job.getUnfinishedRuns();
    if (unfinished.isEmpty()) {
      // Missed due times become runs one at a time, so an outage cannot grow the job's record.
      if (job.nextDueTime() != null && !job.nextDueTime().isAfter(now)) {
        log.update(transaction -> {
          if (transaction.get(DurableJob.KEYSPACE, job.name()).equals(Optional.of(job))) {
            transaction.put(DurableJob.KEYSPACE, job.name(), job.withDueRun(Instant.now()));
          }
        });
      }
    } else if (unfinished.getFirst().epoch() == lease.epoch()) {
      // An execution of this epoch was interrupted. Attempt ids must not repeat.
      log.update(transaction -> {
        if (transaction.get(JobLease.KEYSPACE, job.jobId()).equals(Optional.of(lease))) {
          lease.advanceEpoch(transaction);
        }
      });
    } else {
      RunExecution execution =
          new RunExecution(services, scheduler, admission, lease, job, unfinished.getFirst());
      executionsByJobId.put(job.jobId(), execution);
      Thread.ofVirtual()
          .name("job-" + job.name())
          .start(() -> {
            try {
              String runId = job.getRunId(unfinished.getFirst());
              int ioRetryCount = Objects.requireNonNullElse(ioRetryCountsByRunId.remove(runId), 0);
              if (execution.execute(ioRetryCount, heapMonitor)) {
                ioRetryCountsByRunId.put(runId, ioRetryCount + 1);
              }
            } finally {
              executionsByJobId.remove(job.jobId());
              checker.requestRun();
            }
          });
    }
  }

  /** Returns one row per job, with the state of its current or latest run. */
  public List<JobSummary> listJobs() {
    MetadataSnapshot snapshot = log.getLocalSnapshot();
    return snapshot.list(DurableJob.KEYSPACE).values().stream()
        .map(job -> summarizeJob(job, snapshot))
        .toList();
  }

  private JobSummary summarizeJob(DurableJob job, MetadataSnapshot snapshot) {
    if (job.runs().isEmpty()) {
      return new JobSummary(
          job.jobId(),
          job.name(),
          JobKind.BATCH,
          JobState.QUEUED,
          job.userName(),
          job.sql(),
          null,
          job.describeNextRun(),
          job.createdAt(),
          0,
          0,
          JobCounters.ZERO);
    }
    JobRun run =
        job.getUnfinishedRuns().stream()
            .findFirst()
            .orElseGet(() -> job.selectReportedRun(job.runs().getLast()));
    boolean isHeld = RestoreHold.isHeld(snapshot, job, run);
    RunProgress progress =
        run.state().isTerminal() || isHeld
            ? new RunProgress(job.describeNextRun(), run.counters())
            : fetchProgress(snapshot.get(JobLease.KEYSPACE, job.jobId()).orElseThrow());
    Instant end = Objects.requireNonNullElseGet(run.finishedAt(), Instant::now);
    return new JobSummary(
        job.jobId(),
        job.name(),
        JobKind.BATCH,
        isHeld ? JobState.QUEUED : run.state(),
        job.userName(),
        job.sql(),
        run.error(),
        progress.queueReason(),
        run.submittedAt(),
        Duration.between(run.submittedAt(), Objects.requireNonNullElse(run.startedAt(), end))
            .toMillis(),
        Duration.between(run.submittedAt(), end).toMillis(),
        progress.counters());
  }

  private RunProgress fetchProgress(JobLease lease) {
    if (lease.masterName().equals(services.masters().getLocalName())) {
      return getLocalProgress(lease.jobId());
    }
    return services
        .masters()
        .getConnection(lease.masterName())
        .request(
            Lane.CONTROL, new GetRunProgress(lease.jobId()), RunProgress.class, PROGRESS_TIMEOUT)
        .thenApply(Response::message)
        .exceptionally(_ ->
            new RunProgress(
                "its master %s does not answer".formatted(lease.masterName()), JobCounters.ZERO))
        .join();
  }

  private RunProgress getLocalProgress(String jobId) {
    RunExecution execution = executionsByJobId.get(jobId);
    return execution == null
        ? new RunProgress(null, JobCounters.ZERO)
        : new RunProgress(execution.getQueueReason(), execution.getCounters());
  }

  public List<RunRow> listRuns() {
    List<RunRow> rows = new ArrayList<>();
    for (DurableJob job : log.getLocalSnapshot().list(DurableJob.KEYSPACE).values()) {
      for (JobRun run : job.runs()) {
        rows.add(
            new RunRow(
                job.jobId(),
                job.name(),
                run.runNumber(),
                run.state(),
                run.scheduledTime(),
                run.startedAt(),
                run.finishedAt(),
                run.epoch(),
                run.errorState() == null ? null : run.errorState().getCode(),
                run.error(),
                run.counters(),
                run.statementIndex() + 1));
      }
    }
    return rows;
  }

  @Override
  public void close() {
    checker.close();
    heapSampler.close();
    executionsByJobId.values().forEach(RunExecution::interrupt);
  }
}

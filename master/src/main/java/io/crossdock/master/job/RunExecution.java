package io.crossdock.master.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.session.StatementAudit;
import io.crossdock.master.statement.StatementExecutor;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MasterThreads;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.history.ValueErasure;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.job.ForeignCommitStart;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.job.JobRun;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.lease.JobLease;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.Response;
import io.crossdock.scheduler.admission.AdmissionController;
import io.crossdock.scheduler.admission.DemandQueue;
import io.crossdock.scheduler.job.JobRegistry;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.JobSpec;
import io.crossdock.scheduler.stage.QueryScheduler;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes one statement of a run of a durable job in one epoch. Every log entry that it writes is
 * conditional on the lease and on the run being unfinished, and the statement's effect shares one
 * entry with the run's progress. So a statement takes effect once, however often it is adopted.
 */
final class RunExecution {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunExecution.class);
  private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(5);

  /** Errors of this master and not of the run, which another epoch continues. */
  private static final Set<SqlState> INTERRUPTIONS =
      EnumSet.of(
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.ADMIN_SHUTDOWN);

  /**
   * An I/O error is usually an outage of the blob store, so the run is repeated after 1, 2, 4...
   * seconds.
   */
  private static final int MAX_IO_RETRY_COUNT = 5;

  private final StatementServices services;
  private final MetadataLog log;
  private final QueryScheduler scheduler;
  private final AdmissionController.Permit permit;
  private final JobLease lease;
  private final DurableJob job;
  private final JobRun run;
  private final String runId;
  private final WorkloadClass workloadClass;
  private final Cancellation cancellation = new Cancellation();
  private final JobRegistry.RunQueries queries;
  private final StatementAudit audit;

  /** Precedes the snapshot that the statement reads. */
  private final Instant startTime;

  private volatile @Nullable RunningJob running;
  private volatile DemandQueue.@Nullable Permit demandPermit;
  private volatile @Nullable String retryReason;
  private volatile boolean isInterrupted;

  RunExecution(
      StatementServices services,
      QueryScheduler scheduler,
      AdmissionController admission,
      JobLease lease,
      DurableJob job,
      JobRun run) {
    this.services = services;
    this.scheduler = scheduler;
    this.lease = lease;
    this.job = job;
    this.run = run;
    log = services.context().log();
    runId = job.getRunId(run);
    startTime = run.planLocation() == null ? Instant.now() : run.submittedAt();
    queries = new JobRegistry.RunQueries(runId);
    audit =
        new StatementAudit(
            services.history(), job.userName(), "/* Job %s */ ".formatted(job.name()));
    workloadClass = job.getDefinition(run).settings().getWorkloadClass(WorkloadClass.BATCH);
    permit = admission.requestAdmission(workloadClass, job.userName(), false);
  }

  JobCounters getCounters() {
    RunningJob current = running;
    return run.counters()
        .addCounters(current == null ? queries.getCounters() : current.getCounters());
  }

  @Nullable String getQueueReason() {
    String reason = retryReason != null ? retryReason : queries.getQueueReason();
    DemandQueue.Permit requested = demandPermit;
    return reason != null
        ? reason
        : requested != null ? requested.getQueueReason() : permit.getQueueReason();
  }

  /** Stops the execution if {@code snapshot} shows that its lease or its run has ended. */
  void stopIfObsolete(MetadataSnapshot snapshot) {
    if (!isUnfinished(snapshot)
        || !snapshot.get(JobLease.KEYSPACE, job.jobId()).equals(Optional.of(lease))) {
      interrupt();
    }
  }

  void interrupt() {
    isInterrupted = true;
    cancellation.cancel(
        new QueryException(
            SqlState.ADMIN_SHUTDOWN,
            "epoch %d of run %s has ended".formatted(lease.epoch(), runId)));
  }

  /**
   * Blocks until the run has ended, or this epoch cannot continue it.
   *
   * @param ioRetryCount how often this master has repeated the run after an I/O error
   * @return true if it met another I/O error, and is to be repeated
   */
  boolean execute(int ioRetryCount, RunHeapMonitor heapMonitor) {
    try (permit) {
      // Only an admitted run takes a platform thread.
      cancellation.waitFor(permit.getAdmission());
      CompletableFuture.runAsync(
              () ->
                  heapMonitor.runMonitored(
                      () -> executeOnce(ioRetryCount < MAX_IO_RETRY_COUNT), this::recordFailure),
              action -> MasterThreads.startThread("job-" + job.name(), action))
          .join();
    } catch (QueryException e) {
      LOGGER.info("Run {} was not admitted: {}", runId, e.getMessage());
    }
    if (retryReason == null) {
      return false;
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1L << ioRetryCount));
    return true;
  }

  private void executeOnce(boolean retriesIoError) {
    ResourceGroup.resolveGroup(log.getLocalSnapshot(), job.userName())
        .applyTimeout(cancellation, Duration.ZERO);
    SqlTransaction transaction = new SqlTransaction(services.context(), Instant.now(), null);
    try {
      CancellationCheck.runCancellable(
          cancellation::throwIfCancelled,
          () -> {
            queries.collectQueries(() -> executeStatement(transaction));
            return true;
          });
    } catch (RuntimeException | Error e) {
      QueryException error = QueryException.from(e);
      transaction.rollBack(error);
      audit.finishStatements(0, error.getSqlState());
      if (INTERRUPTIONS.contains(error.getSqlState())) {
        LOGGER.info("Run {} is interrupted: {}", runId, error.getMessage());
      } else if (retriesIoError && error.getSqlState() == SqlState.IO_ERROR) {
        LOGGER.warn("Run {} will be repeated: {}", runId, error.getMessage());
        retryReason = "waiting to retry after: " + error.getMessage();
      } else {
        LOGGER
            .atWarn()
            .setCause(error.getSqlState().mayQuoteValue() ? null : error)
            .log("Run {} of job {} failed: {}", runId, job.name(), error.getLoggedMessage());
        recordFailure(error);
      }
    } finally {
      permit.close();
      Optional.ofNullable(demandPermit).ifPresent(DemandQueue.Permit::close);
      RunningJob current = running;
      if (current != null && isUnfinished(log.getLocalSnapshot())) {
        current.abandon();
      } else if (current != null) {
        current.release();
      }
      recordCancelledCounters();
    }
  }

  private void executeStatement(SqlTransaction transaction) {
    try (SnapshotPins.Pin _ = transaction.acquireStatementPin()) {
      List<ParsedStatement> statements = SqlParser.parseStatements(job.getDefinition(run).sql());
      ParsedStatement parsed = statements.get(run.statementIndex());
      boolean writesOtherSystem = parsed.statement() instanceof Statement.InsertForeign;
      if (writesOtherSystem) {
        checkNoForeignCommit();
      }
      audit.auditStatement(
          parsed,
          true,
          0,
          () -> {
            stageStatement(parsed, transaction);
            return true;
          });
      if (writesOtherSystem) {
        recordForeignCommit(transaction);
      }
      JobCounters counters = getCounters();
      transaction.stageChange(view -> {
        if (run.statementIndex() == statements.size() - 1) {
          finishRun(view, null, counters);
        } else {
          verifyOwnership(view)
              .finishStatement(
                  view, findRun(view).orElseThrow(), counters, services.context().config());
        }
      });
      audit.commitTransaction(transaction, new Cancellation());
    }
  }

  private void checkNoForeignCommit() {
    if (log.readSnapshot()
        .get(ForeignCommitStart.KEYSPACE, job.jobId())
        .equals(Optional.of(describeForeignCommit()))) {
      throw new QueryException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the run was interrupted while its INSERT committed in another catalog, which has all of its rows or none; check that before EXECUTE JOB");
    }
  }

  /**
   * No log entry is atomic with that commit, so its start must keep later epochs from repeating it.
   */
  private void recordForeignCommit(SqlTransaction transaction) {
    log.update(view -> {
      verifyOwnership(view);
      view.put(ForeignCommitStart.KEYSPACE, job.jobId(), describeForeignCommit());
    });
    transaction.refreshView();
    transaction.stageChange(view -> view.remove(ForeignCommitStart.KEYSPACE, job.jobId()));
  }

  private ForeignCommitStart describeForeignCommit() {
    return new ForeignCommitStart(run.runNumber(), run.statementIndex());
  }

  private void stageStatement(ParsedStatement parsed, SqlTransaction transaction) {
    log.readSnapshot();
    StatementScope scope =
        new StatementScope(
            services,
            transaction.startStatement(parsed.statement(), true),
            job.userName(),
            job.getDefinition(run).settings().withValue("workload_class", workloadClass.name()),
            transaction.getStartTime(),
            run.scheduledTime(),
            _ -> {});
    if (!SqlTransaction.isTableWrite(parsed.statement())) {
      executeWithoutStoredPlan(parsed, scope, transaction);
      return;
    }
    scope.getForeignCatalogs().closeWith(transaction.getStatementPin());
    if (run.planLocation() != null) {
      runTasks(loadPlan(run.planLocation()), transaction);
      return;
    }
    // Planning can run a query, which must not wait for the batch permit that this run holds.
    StatementScope planningScope =
        scope
            .suspendCompaction(parsed.statement(), transaction)
            .withSetting("workload_class", "interactive");
    WritePlan.planWrite(runId, parsed, List.of(), planningScope, cancellation)
        .ifPresent(plan -> {
          if (scope.getForeignCatalogs().hasExportedSnapshot()) {
            // No other master could continue this plan.
            log.update(view -> Garbage.addDirectory(view, plan.getAbortDirectory()));
            executeWithoutStoredPlan(parsed, scope, transaction);
          } else {
            storePlan(plan);
            runTasks(plan, transaction);
          }
        });
  }

  /** A later epoch executes such a statement from its start. */
  private void executeWithoutStoredPlan(
      ParsedStatement parsed, StatementScope scope, SqlTransaction transaction) {
    // A query asks for admission itself, and must not wait for this run's own permit.
    permit.close();
    queries.markPermitReleased();
    log.update(view -> recordStart(view, null));
    try (StatementResult result =
        new StatementExecutor(services, transaction)
            .execute(parsed, List.of(), scope, cancellation)) {
      result.skipRows();
    }
    transaction.getStatementPin().widen();
    transaction.refreshView();
  }

  /** Makes the plan and its input files durable before any task runs. */
  private void storePlan(WritePlan plan) {
    String location =
        job.getPlanDirectory(run, services.context().config()) + "/epoch-" + lease.epoch();
    try {
      services.context().blobStore().writeAll(location, RecordCodec.encode(plan));
    } catch (IOException e) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not write %s: %s".formatted(location, e.getMessage()), e);
    }
    log.update(view -> {
      recordStart(view, location);
      new WriteIntent(
              plan.getAbortDirectory(),
              lease.masterName(),
              lease.masterIncarnation(),
              job.jobId(),
              plan.getRewrittenTableId())
          .addTo(view, runId);
      view.put(DurablePin.KEYSPACE, runId, new DurablePin(plan.listReadVersions()));
    });
  }

  private WritePlan loadPlan(String location) {
    log.update(view -> recordStart(view, location));
    WritePlan plan;
    try {
      plan = RecordCodec.decode(services.context().blobStore().readAll(location), WritePlan.class);
    } catch (IOException e) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not read %s: %s".formatted(location, e.getMessage()), e);
    }
    checkState(
        plan.formatVersion() == WritePlan.FORMAT_VERSION,
        "%s has format version %s, not %s",
        location,
        plan.formatVersion(),
        WritePlan.FORMAT_VERSION);
    return plan;
  }

  private void runTasks(WritePlan plan, SqlTransaction transaction) {
    boolean isAdopted = run.planLocation() != null;
    Map<Integer, StageLayout> layouts = new HashMap<>();
    for (Stage stage : plan.job().plan().stages()) {
      log.getLocalSnapshot()
          .get(DurableJob.LAYOUTS, DurableJob.buildLayoutKey(runId, stage.id()))
          .ifPresent(layout -> layouts.put(stage.id(), layout.expandTasks()));
    }
    DemandQueue.Permit requested =
        services.jobs().requestResources(plan.job(), workloadClass, job.userName());
    demandPermit = requested;
    cancellation.waitFor(requested.getAdmission());
    ResourceGroup group = ResourceGroup.resolveGroup(log.getLocalSnapshot(), job.userName());
    RunningJob started =
        scheduler.submitJob(
            new JobSpec(
                runId,
                workloadClass,
                plan.job(),
                new JobSpec.Durability(
                    lease.epoch(),
                    this::saveLayout,
                    layouts,
                    isAdopted ? collectInventories() : Map.of()),
                job.userName(),
                Role.findId(log.getLocalSnapshot(), job.userName()),
                group.getCpuShare()));
    running = started;
    transaction.getStatementPin().narrowTo(plan.listReadVersions());
    WriteResult result = cancellation.waitFor(started.getCompletion());
    // The commit needs no worker, and can wait long for the blob store and for other commits.
    permit.close();
    transaction.getStatementPin().widen();
    transaction.refreshView();
    transaction.stageChange(this::verifyOwnership);
    transaction.stageChange(
        plan.buildCommit(
            transaction,
            services.context().tableStore(),
            result,
            isAdopted || started.getCounters().retriedTaskCount() > 0));
  }

  private CompletableFuture<?> saveLayout(int stageId, StageLayout layout) {
    return CompletableFuture.runAsync(
        () ->
            log.update(view -> {
              verifyOwnership(view);
              view.put(
                  DurableJob.LAYOUTS,
                  DurableJob.buildLayoutKey(runId, stageId),
                  layout.compressTasks());
            }),
        Thread::startVirtualThread);
  }

  /** Fences the earlier epochs on every live worker, and returns what they left there. */
  private Map<NodeAddress, JobInventory> collectInventories() {
    Map<NodeAddress, CompletableFuture<Response<JobInventory>>> replies = new LinkedHashMap<>();
    for (LiveWorker worker : services.context().membership().getLiveWorkers()) {
      replies.put(
          worker.address(),
          worker
              .connection()
              .request(
                  Lane.CONTROL,
                  new MasterMessage.AdoptJob(runId, lease.epoch()),
                  JobInventory.class,
                  INVENTORY_TIMEOUT));
    }
    Map<NodeAddress, JobInventory> inventories = new LinkedHashMap<>();
    replies.forEach((address, reply) -> {
      try {
        inventories.put(address, reply.join().message());
      } catch (CompletionException e) {
        LOGGER.warn("Run {} reuses nothing from worker {}: {}", runId, address, e.getMessage());
      }
    });
    return inventories;
  }

  private void recordStart(MetadataTransaction view, @Nullable String planLocation) {
    DurableJob current = verifyOwnership(view);
    view.put(
        DurableJob.KEYSPACE,
        job.name(),
        current.withRun(
            current
                .findRun(run.runNumber())
                .orElseThrow()
                .withStart(lease.epoch(), planLocation, Instant.now())));
  }

  private void recordFailure(QueryException error) {
    if (isInterrupted) {
      // A stopping master closes what the run uses, which can cause any error.
      return;
    }
    try {
      RunningJob current = running;
      String message =
          services
              .history()
              .getErrors()
              .storeMessage(
                  log.getLocalSnapshot(),
                  error,
                  current == null
                      ? queries.getTableKeys()
                      : ValueErasure.buildTableKeys(current.getPlan().plan()),
                  startTime);
      log.update(
          view -> finishRun(view, new QueryException(error.getSqlState(), message), getCounters()));
    } catch (QueryException e) {
      LOGGER.info("The failure of run {} was not recorded: {}", runId, e.getMessage());
    }
  }

  /** CANCEL JOB ends a run on any master, but only the owner has its counters. */
  private void recordCancelledCounters() {
    if (findRun(log.getLocalSnapshot())
        .filter(ended -> ended.state() == JobState.CANCELLED)
        .isEmpty()) {
      return;
    }
    try {
      log.update(view ->
          findRun(view)
              .ifPresent(cancelled ->
                  view.put(
                      DurableJob.KEYSPACE,
                      job.name(),
                      view.get(DurableJob.KEYSPACE, job.name())
                          .orElseThrow()
                          .withRun(cancelled.withCounters(getCounters())))));
    } catch (QueryException e) {
      LOGGER.info("The counters of run {} were not recorded: {}", runId, e.getMessage());
    }
  }

  private void finishRun(
      MetadataTransaction view, @Nullable QueryException failure, JobCounters counters) {
    DurableJob current = verifyOwnership(view);
    current.finishRun(
        view,
        current.findRun(run.runNumber()).orElseThrow(),
        failure,
        counters,
        Instant.now(),
        services.context().config());
  }

  /** Makes {@code view} conditional on the lease and the unfinished run, and returns the job. */
  private DurableJob verifyOwnership(MetadataTransaction view) {
    if (!view.get(JobLease.KEYSPACE, job.jobId()).equals(Optional.of(lease))
        || !isUnfinished(view)) {
      interrupt();
      cancellation.throwIfCancelled();
    }
    return view.get(DurableJob.KEYSPACE, job.name()).orElseThrow();
  }

  private boolean isUnfinished(MetadataView view) {
    return findRun(view).filter(current -> !current.state().isTerminal()).isPresent();
  }

  private Optional<JobRun> findRun(MetadataView view) {
    return view.get(DurableJob.KEYSPACE, job.name())
        .filter(current -> current.jobId().equals(job.jobId()))
        .flatMap(current -> current.findRun(run.runNumber()))
        .filter(current -> current.statementIndex() == run.statementIndex());
  }
}

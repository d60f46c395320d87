package io.crossdock.master.statement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.dml.InsertBuffer;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.master.statement.query.LocalEvaluator;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.stream.CopiedTables;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the table writes of one transaction, and stages their commits. */
public final class WriteRunner {
  public static final int MAX_REWRITE_ATTEMPTS = 5;
  private static final int MAX_BUFFERED_SQL_LENGTH = 1 << 16;

  private final StatementServices services;
  private final SqlTransaction transaction;
  private final CopiedTables copiedTables;
  private @Nullable InsertBuffer insertBuffer;

  WriteRunner(StatementServices services, SqlTransaction transaction, CopiedTables copiedTables) {
    this.services = services;
    this.transaction = transaction;
    this.copiedTables = copiedTables;
  }

  /** Returns whether {@code parsed} is an INSERT ... VALUES that is short or has parameters. */
  public static boolean isSmallInsert(ParsedStatement parsed) {
    return (parsed.parameterCount() > 0 || parsed.sql().length() <= MAX_BUFFERED_SQL_LENGTH)
        && parsed.statement() instanceof Statement.Insert insert
        && !insert.isOverwrite()
        && insert.query().sql().regionMatches(true, 0, "values", 0, "values".length());
  }

  /**
   * Evaluates and buffers the rows of a statement for which {@link #isSmallInsert} holds. Returns
   * null if they cannot be buffered. The caller calls {@link #flushInserts} before any other
   * statement and before the commit.
   */
  public @Nullable StatementResult tryBufferInsert(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    StatementHandlers.authorizeStatement(parsed.statement(), scope);
    PlanEvaluator evaluator =
        new PlanEvaluator(parsed.sql(), WorkloadClass.BATCH, cancellation, copiedTables::addScans);
    PlannedQuery query =
        PlannedQuery.planStatement(
                parsed.statement(), parameters, scope.withPlanEvaluator(evaluator))
            .orElseThrow();
    DistributedPlan plan = query.distribute(query.logical().root(), scope, false);
    PlanNode root = plan.getRootStage().root();
    if (!LocalEvaluator.canEvaluate(root)) {
      return null;
    }
    List<List<ScalarValue>> rows = LocalEvaluator.evaluateRows(root, plan.context());
    InsertBuffer buffer =
        insertBuffer == null ? new InsertBuffer(parsed, query, scope) : insertBuffer;
    if (!buffer.tryAddRows(parsed, query, rows, scope)) {
      return null;
    }
    insertBuffer = buffer;
    cancellation.throwIfCancelled();
    return MaterializedResult.ofCommand("INSERT 0 " + rows.size());
  }

  public @Nullable InsertBuffer getInsertBuffer() {
    return insertBuffer;
  }

  public boolean isInsertBufferFull() {
    return insertBuffer != null && insertBuffer.getFillRatio() >= 1;
  }

  /** Writes the buffered rows and stages their commit. Requires a {@link #getInsertBuffer}. */
  public void flushInserts(StatementScope scope, Cancellation cancellation) {
    InsertBuffer buffer = requireNonNull(insertBuffer);
    insertBuffer = null;
    writeRows(buffer, scope, cancellation);
  }

  /** Writes the rows of {@code buffer} and stages their commit. */
  public void writeRows(InsertBuffer buffer, StatementScope scope, Cancellation cancellation) {
    WritePlan plan = buffer.planWrite(services.context().ownership().generateJobId(), scope);
    runWrite(
        buffer.getFirstStatement().sql(), plan, plan.job(), new Replanner(), scope, cancellation);
  }

  public void discardInserts() {
    insertBuffer = null;
  }

  /**
   * Returns the command tag. A rewrite that conflicts with another starts again on a new snapshot.
   */
  String executeWrite(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope firstScope,
      Cancellation cancellation) {
    RowChangeQueue queue = null;
    if (parsed.statement() instanceof Statement.ChangeRows change) {
      queue = new RowChangeQueue(services, transaction, firstScope.getChangedTable(change).id());
      queue.waitForTurn(cancellation);
    }
    StatementScope scope = firstScope.suspendCompaction(parsed.statement(), transaction);
    for (int attempt = 1; ; attempt++) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      Replanner replanner = new Replanner();
      Optional<WritePlan> planned = planWrite(parsed, parameters, scope, cancellation, replanner);
      if (planned.isEmpty()) {
        return "CREATE TABLE AS";
      }
      WritePlan plan = planned.get();
      try {
        WriteResult result =
            runWrite(parsed.sql(), plan, plan.job(), replanner, scope, cancellation)
                .getCompletion()
                .join();
        return plan.isSkipped(transaction.getView())
            ? "CREATE TABLE AS"
            : plan.formatCommandTag(result);
      } catch (WritePlan.RewriteConflictException conflict) {
        // Any write can find the conflict of an earlier row change of its transaction.
        if (queue == null || attempt == MAX_REWRITE_ATTEMPTS) {
          throw conflict;
        }
        queue.requestPriority(stopwatch.elapsed());
        queue.waitForTurn(cancellation);
        scope = scope.withTransaction(transaction.refreshView());
        transaction.stageChange(view -> WriteIntent.abortWrite(view, plan.writeId()));
      }
    }
  }

  Optional<WritePlan> planWrite(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation,
      Replanner replanner) {
    return WritePlan.planWrite(
        services.context().ownership().generateJobId(),
        parsed,
        parameters,
        scope,
        cancellation,
        copiedTables::addScans,
        replanner);
  }

  /** Runs and stages {@code rewrite}, as a job whose statement is shown as {@code sql}. */
  public void rewriteFiles(
      String sql, FileRewrite rewrite, StatementScope scope, Cancellation cancellation) {
    WritePlan plan =
        rewrite.planWrite(services.context().ownership().generateJobId(), scope, cancellation);
    long expectedRowCount = rewrite.countRows(scope);
    long rowCount =
        runWrite(sql, plan, plan.job(), new Replanner(), scope, cancellation)
            .getCompletion()
            .join()
            .changedRowCount();
    checkState(
        rowCount == expectedRowCount, "a rewrite copied %s of %s rows", rowCount, expectedRowCount);
  }

  /** Writes the files and stages their commit. */
  RunningJob runWrite(
      String sql,
      WritePlan plan,
      JobPlan jobPlan,
      Replanner replanner,
      StatementScope scope,
      Cancellation cancellation) {
    copiedTables.addWrite(plan.job().plan(), plan.table().id());
    transaction.beginWrite(
        plan.writeId(),
        services.createIntent(plan.getAbortDirectory(), plan.getRewrittenTableId()));
    transaction.getStatementPin().narrowTo(plan.listReadVersions());
    TrackedJob tracked =
        services
            .jobs()
            .enqueueJob(
                plan.writeId(),
                scope.settings().getWorkloadClass(WorkloadClass.BATCH),
                scope.userName(),
                scope.getRoleId(),
                sql,
                cancellation);
    transaction.addJob(tracked);
    RunningJob job = tracked.start(jobPlan, replanner::refreshPlan);
    boolean isRestarted = false;
    WriteResult result;
    try {
      RunningJob next;
      while ((next =
              replanner.restartIfMisestimated(tracked, job, job.getCompletion(), cancellation))
          != null) {
        job = next;
        isRestarted = true;
      }
      result = cancellation.waitFor(job.getCompletion());
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.DISK_FULL) {
        throw e;
      }
      job = tracked.restartAlone(job);
      isRestarted = true;
      result = cancellation.waitFor(job.getCompletion());
    }
    job.release();
    transaction.getStatementPin().widen();
    transaction.refreshView();
    try {
      if (plan.createsTable()) {
        transaction.stageCheck(view ->
            new AccessControl(view, scope.userName())
                .checkSchema(plan.table().schemaName(), Statement.Privilege.CREATE));
      }
      transaction.stageChange(
          plan.buildCommit(
              transaction,
              services.context().tableStore(),
              result,
              isRestarted || job.getCounters().retriedTaskCount() > 0));
    } catch (QueryException e) {
      tracked.finish(e);
      throw e;
    }
    if (plan.mode() == WritePlan.Mode.CREATE_IF_NOT_EXISTS) {
      // The command tag tells the client whether the table has the rows.
      transaction.bindChanges();
    }
    return job;
  }
}

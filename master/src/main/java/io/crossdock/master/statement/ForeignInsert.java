package io.crossdock.master.statement;

import io.crossdock.master.statement.dml.CopyExport;
import io.crossdock.master.statement.foreign.ForeignTable;
import io.crossdock.master.statement.foreign.ForeignWrite;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.QueryResult;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.Statement;
import io.crossdock.vector.WorkloadClass;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Runs the query of one INSERT into another system. */
final class ForeignInsert implements ForeignWrite {
  private final String sql;
  private final Statement.InsertForeign insert;
  private final StatementScope scope;
  private final SqlTransaction transaction;
  private final Cancellation cancellation;
  private final PlannedQuery query;
  private long rowCount;

  ForeignInsert(Statement.InsertForeign insert, StatementRun run) {
    this.insert = insert;
    sql = run.parsed().sql();
    transaction = run.transaction();
    cancellation = run.cancellation();
    scope =
        run.scope()
            .withPlanEvaluator(new PlanEvaluator(sql, WorkloadClass.BATCH, cancellation, _ -> {}));
    query =
        PlannedQuery.planStatement(insert, run.parameters(), scope)
            .orElseThrow()
            .restrictScans(scope);
  }

  /** Returns the number of rows. */
  long stageRows() {
    ForeignTable table = scope.getInsertedTable(insert);
    transaction.stageForeignWrite(() -> table.writeRows(this));
    return rowCount;
  }

  @Override
  public List<String> getColumnNames() {
    return insert.columnNames();
  }

  @Override
  public Cancellation getCancellation() {
    return cancellation;
  }

  @Override
  public void sendRows(OutputStream output) throws IOException {
    Replanner replanner = new Replanner();
    DistributedPlan plan =
        replanner.distribute(
            query, query.logical().root(), scope, next -> QueryResult.resolveSplits(next, scope));
    transaction.getStatementPin().narrowTo(plan.listScannedVersions());
    try (QueryResult result =
        QueryResult.startQuery(
            sql, query.getColumns(), plan, replanner, WorkloadClass.BATCH, scope, cancellation)) {
      rowCount = CopyExport.writeText(result, output);
    }
  }

  @Override
  public List<WrittenFile> writeFiles(WriteTarget target) {
    PlanNode input = query.logical().root();
    Replanner replanner = new Replanner();
    DistributedPlan plan =
        replanner.distribute(
            query,
            new PlanNode.TableWrite(input, target, input.getOutputColumns()),
            scope,
            scope::resolveSplits);
    JobPlan jobPlan = scope.resolveSplits(plan);
    transaction.getStatementPin().narrowTo(plan.listScannedVersions());
    TrackedJob tracked =
        scope
            .services()
            .jobs()
            .enqueueJob(
                scope.services().context().ownership().generateJobId(),
                scope.settings().getWorkloadClass(WorkloadClass.BATCH),
                scope.userName(),
                scope.getRoleId(),
                sql,
                cancellation);
    transaction.addJob(tracked);
    RunningJob job = tracked.start(jobPlan, replanner::refreshPlan);
    WriteResult result = cancellation.waitFor(job.getCompletion());
    job.release();
    rowCount = result.changedRowCount();
    return result.files();
  }
}

package io.crossdock.master.statement.foreign;
import io.crossdock.master.statement.dml.CopyExport;
import io.crossdock.master.statement.query.QueryResult;
import java.io.IOException;
import java.io.OutputStream;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.sql.Statement;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.plan.PlanNode;
import java.util.List;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.metadata.Cancellation;


/** One execution of an INSERT into another system. A connector runs its query in one of two ways. */
public final class ForeignWrite {
  private final String sql;
  private final Statement.InsertForeign insert;
  private final PlannedQuery query;
  private final StatementScope scope;
  private final SqlTransaction transaction;
  private final Cancellation cancellation;
  private long rowCount;

  public ForeignWrite(String sql, Statement.InsertForeign insert, PlannedQuery query, StatementScope scope, SqlTransaction transaction, Cancellation cancellation) {
    this.sql = sql;
    this.insert = insert;
    this.query = query;
    this.scope = scope;
    this.transaction = transaction;
    this.cancellation = cancellation;
  }

  public long getRowCount() {
    return rowCount;
  }

  Statement.InsertForeign getInsert() {
    return insert;
  }

  /** Passes the rows to {@code output} in the text format of COPY, each exactly once. */
  void sendRows(OutputStream output) throws IOException {
    Replanner replanner = new Replanner();
    DistributedPlan plan = replanner.distribute(query, query.logical().root(), scope, next -> QueryResult.resolveSplits(next, scope));
    transaction.getStatementPin().narrowTo(plan.listScannedVersions());
    try (QueryResult result = QueryResult.startQuery(sql, query.getColumns(), plan, replanner, WorkloadClass.BATCH, scope, cancellation)) {
      rowCount = CopyExport.writeText(result, output);
    }
  }

  /** Runs {@code action} if the statement is cancelled. */
  void addCancellationListener(Runnable action) {
    cancellation.addListener(_ -> action.run());
  }

  void throwIfCancelled() {
    cancellation.throwIfCancelled();
  }

  /** Lets the workers write Parquet files. Failed attempts can leave others in the directory. */
  List<WrittenFile> writeFiles(WriteTarget target) {
    PlanNode input = query.logical().root();
    Replanner replanner = new Replanner();
    DistributedPlan plan = replanner.distribute(query, new PlanNode.TableWrite(input, target, input.getOutputColumns()), scope, scope::resolveSplits);
    JobPlan jobPlan = scope.resolveSplits(plan);
    transaction.getStatementPin().narrowTo(plan.listScannedVersions());
    TrackedJob tracked =
        scope.services().jobs().enqueueJob(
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

package io.crossdock.master.statement;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.query.LocalEvaluator;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.QueryResult;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.stream.CopiedTables;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.AnalysisCache;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans and starts the queries of one transaction. */
final class QueryRunner {
  /** The plan of the last description, which the execution that usually follows it can reuse. */
  private record DescribedQuery(
      Statement statement, long relationsVersion, SessionSettings settings, PlannedQuery query) {}

  private final SqlTransaction transaction;
  private final CopiedTables copiedTables;
  private final AnalysisCache analysisCache;
  private @Nullable DescribedQuery described;

  QueryRunner(SqlTransaction transaction, CopiedTables copiedTables, AnalysisCache analysisCache) {
    this.transaction = transaction;
    this.copiedTables = copiedTables;
    this.analysisCache = analysisCache;
  }

  /** Keeps the plan of a described statement without parameters for its execution. */
  void keepPlan(Statement statement, PlannedQuery query, StatementScope scope) {
    if (query.isReusable() && !transaction.hasChanges()) {
      described =
          new DescribedQuery(statement, getRelationsVersion(scope), scope.settings(), query);
    }
  }

  StatementResult executeQuery(
      String sql,
      Statement.Query statement,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    DescribedQuery last = described;
    described = null;
    StatementScope planningScope =
        scope.withPlanEvaluator(
            new PlanEvaluator(
                sql, WorkloadClass.INTERACTIVE, cancellation, copiedTables::addScans));
    PlannedQuery query =
        last != null
                && last.statement() == statement
                && last.settings() == scope.settings()
                && last.relationsVersion() == getRelationsVersion(scope)
                && !transaction.hasChanges()
            ? last.query()
            : PlannedQuery.planClientQuery(statement, parameters, planningScope, analysisCache);
    PlannedQuery restricted = query.restrictScans(planningScope);
    Replanner replanner = new Replanner();
    replanner.allowSpeculation(restricted, planningScope);
    DistributedPlan plan =
        replanner.distribute(
            restricted,
            restricted.logical().root(),
            scope,
            next -> QueryResult.resolveSplits(next, scope));
    if (LocalEvaluator.canEvaluate(plan.getRootStage().root())) {
      List<List<ScalarValue>> rows =
          LocalEvaluator.evaluateRows(plan.getRootStage().root(), plan.context());
      return MaterializedResult.ofRows(query.getColumns(), rows, "SELECT " + rows.size());
    }
    transaction.getStatementPin().narrowTo(plan.listScannedVersions());
    copiedTables.addScans(plan);
    return QueryResult.startQuery(
        sql, query.getColumns(), plan, replanner, WorkloadClass.INTERACTIVE, scope, cancellation);
  }

  /** Returns a number that changes with any relation or privilege. */
  private static long getRelationsVersion(StatementScope scope) {
    return Stream.of(Relations.KEYSPACE, Relations.SCHEMAS, Role.KEYSPACE, Grants.KEYSPACE)
        .mapToLong(keyspace -> scope.transaction().getSnapshot().getVersion(keyspace.name(), null))
        .sum();
  }
}

package io.crossdock.master.statement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.authorization.TableProcedures;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.ddl.ColumnStatements;
import io.crossdock.master.statement.ddl.CommentStatements;
import io.crossdock.master.statement.ddl.FunctionStatements;
import io.crossdock.master.statement.ddl.LayoutStatements;
import io.crossdock.master.statement.ddl.OwnerStatements;
import io.crossdock.master.statement.ddl.ResourceGroupStatements;
import io.crossdock.master.statement.ddl.RoleStatements;
import io.crossdock.master.statement.ddl.SecretStatements;
import io.crossdock.master.statement.ddl.TableReplacement;
import io.crossdock.master.statement.ddl.ViewDependencies;
import io.crossdock.master.statement.dml.CopyExport;
import io.crossdock.master.statement.dml.CopyStatements;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.dml.InsertBuffer;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.master.statement.query.AnalyzedPlanPrinter;
import io.crossdock.master.statement.query.LocalEvaluator;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.QueryResult;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.stream.CopiedTables;
import io.crossdock.master.statement.stream.StagedStatement;
import io.crossdock.master.statement.stream.ViewRefresh;
import io.crossdock.master.system.CatalogMemory;
import io.crossdock.master.system.NodeVersions;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.backup.BackupWriter;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.scheduler.job.JobRegistry.TrackedJob;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.api.AnalysisCache;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes the statements of one transaction to their {@link StatementHandler}s. */
public final class StatementExecutor {
  /** The SQLSTATE classes of the errors that a query's text or values cause. */
  private static final Set<String> INVALID_QUERY_CLASSES = Set.of("0A", "22", "3F", "42", "54");

  private final StatementServices services;
  private final SqlTransaction transaction;
  private final @Nullable CopyChannel copyChannel;
  private final CopiedTables copiedTables;
  private final QueryRunner queries;
  private final WriteRunner writes;

  /** Creates the executor of a transaction that has no session. */
  public StatementExecutor(StatementServices services, SqlTransaction transaction) {
    this(services, transaction, null, new AnalysisCache());
  }

  /** {@code copyChannel} is null without a client that speaks the COPY protocol. */
  public StatementExecutor(
      StatementServices services,
      SqlTransaction transaction,
      @Nullable CopyChannel copyChannel,
      AnalysisCache analysisCache) {
    this.copyChannel = copyChannel;
    this.services = services;
    this.transaction = transaction;
    copiedTables = new CopiedTables(services.context(), transaction.getReads());
    queries = new QueryRunner(transaction, copiedTables, analysisCache);
    writes = new WriteRunner(services, transaction, copiedTables);
  }

  public WriteRunner getWriteRunner() {
    return writes;
  }

  /** Resolves the parameter and result types. */
  public PreparedStatement describe(
      ParsedStatement parsed, List<DataType> declaredTypes, StatementScope scope) {
    Statement statement = parsed.statement();
    Optional<PlannedQuery> query =
        runPlanning(
            parsed,
            scope,
            new Cancellation(),
            () ->
                PlannedQuery.planStatement(
                    statement,
                    declaredTypes.stream().map(Expression.Literal::ofNull).toList(),
                    scope.withPlanEvaluator(PlanEvaluator.DESCRIBING)));
    if (query.isPresent() && declaredTypes.isEmpty()) {
      queries.keepPlan(statement, query.get(), scope);
    }
    return new PreparedStatement(
        parsed,
        query.map(planned -> planned.logical().parameterTypes()).orElse(declaredTypes),
        switch (statement) {
          case Statement.Query select ->
              SessionSignals.mapColumns(select, query.orElseThrow().getColumns());
          case Statement.Explain _ -> QueryHandlers.EXPLAIN_COLUMNS;
          default -> null;
        });
  }

  /**
   * Starts a statement. The caller holds the transaction's statement pin until it has closed the
   * result.
   */
  public StatementResult execute(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    return runPlanning(
        parsed, scope, cancellation, () -> startStatement(parsed, parameters, scope, cancellation));
  }

  /** Runs {@code action}, and lists a query in {@code system.jobs} if it is refused. */
  private <T> T runPlanning(
      ParsedStatement parsed, StatementScope scope, Cancellation cancellation, Supplier<T> action) {
    try {
      return CatalogMemory.runStatement(action);
    } catch (QueryException e) {
      if (services.jobs().isPlanningTracked(cancellation)
          || (parsed.statement() instanceof Statement.Query
              && INVALID_QUERY_CLASSES.contains(e.getSqlState().getCode().substring(0, 2)))) {
        services
            .jobs()
            .recordFailure(
                services.context().ownership().generateJobId(),
                scope.userName(),
                scope.getRoleId(),
                parsed.sql(),
                cancellation,
                e);
      }
      throw e;
    }
  }

  private StatementResult startStatement(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      StatementScope scope,
      Cancellation cancellation) {
    StatementHandlers.authorizeStatement(parsed.statement(), scope);
    TableReplacement.stageDiscardCheck(parsed.statement(), scope, transaction);
    return StatementHandlers.getHandler(parsed.statement())
        .executeStatement(
            new StatementRun(parsed, parameters, scope, cancellation, transaction, queries, writes, copiedTables, copyChannel));
  }
}

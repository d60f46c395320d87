package io.crossdock.master.statement;

import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.ddl.TableReplacement;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.stream.CopiedTables;
import io.crossdock.master.system.CatalogMemory;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.Expression;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.AnalysisCache;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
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
    scope.getForeignCatalogs().closeWith(transaction.getStatementPin());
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
            new StatementRun(
                parsed,
                parameters,
                scope,
                cancellation,
                transaction,
                queries,
                writes,
                copiedTables,
                copyChannel));
  }
}

package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.checkDuringExecution;
import static io.crossdock.master.statement.StatementHandler.handleStatement;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.dml.CopyExport;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.master.statement.query.AnalyzedPlanPrinter;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.QueryResult;
import io.crossdock.master.statement.query.Replanner;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.scheduler.stage.RunningJob;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/** The statements that return or export rows, and {@code EXPLAIN}. */
final class QueryHandlers {
  static final List<ResultColumn> EXPLAIN_COLUMNS =
      List.of(new ResultColumn("QUERY PLAN", DataType.TEXT));

  private QueryHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
                Statement.Query.class,
                checkDuringExecution(),
                (query, run) ->
                    SessionSignals.sendSignals(query, run.executeQuery(query), run.scope()))
            .withAuditRule(QueryHandlers::getQueryAuditRule)
            .withReadOnlyCondition(_ -> true),
        handleStatement(
                Statement.CopyTo.class, QueryHandlers::authorizeExport, QueryHandlers::exportRows)
            .withAuditRule(copy ->
                (copy.path() == null ? AuditRule.NEVER : AuditRule.IMMEDIATELY)
                    .withRedaction(Redaction.NESTED_STRINGS))
            .withReadOnlyCondition(_ -> true),
        handleStatement(
                Statement.Explain.class,
                (authorizer, explain) ->
                    StatementHandlers.authorizeStatement(
                        explain.statement(), authorizer.getScope()),
                QueryHandlers::executeExplain)
            .withAuditRule(QueryHandlers::getExplainAuditRule)
            .withReadOnlyCondition(explain ->
                !explain.isAnalyze() || StatementHandlers.isReadOnly(explain.statement())));
  }

  private static AuditRule getQueryAuditRule(Statement.Query query) {
    return query.query().operations().stream()
            .anyMatch(ParsedQuery.SignalSessions.class::isInstance)
        ? AuditRule.IMMEDIATELY.keepNumbers()
        : AuditRule.NEVER;
  }

  private static AuditRule getExplainAuditRule(Statement.Explain explain) {
    AuditRule rule = StatementHandlers.getAuditRule(explain.statement());
    return new AuditRule(
        explain.isAnalyze() && rule.timing() != AuditRule.Timing.NEVER
            ? AuditRule.Timing.AT_COMMIT
            : AuditRule.Timing.NEVER,
        rule.redaction(),
        rule.failureRedaction(),
        true);
  }

  private static void authorizeExport(StatementAuthorizer authorizer, Statement.CopyTo copy) {
    if (copy.path() != null) {
      authorizer
          .getAccessControl()
          .checkSuperuser("COPY to a file; psql's \\copy writes the client's files");
    }
  }

  private static StatementResult exportRows(Statement.CopyTo copy, StatementRun run) {
    return MaterializedResult.ofCommand(
        "COPY "
            + CopyExport.exportRows(
                copy,
                query -> run.executeQuery(new Statement.Query(query)),
                run::getCopyChannel,
                run.scope()));
  }

  private static StatementResult executeExplain(Statement.Explain explain, StatementRun run) {
    String sql = run.parsed().sql();
    List<Expression.Literal> parameters = run.parameters();
    StatementScope scope = run.scope();
    Cancellation cancellation = run.cancellation();
    if (explain.isAnalyze() && explain.statement() instanceof Statement.InsertForeign) {
      throw QueryException.createUnsupported("EXPLAIN ANALYZE of an INSERT into another catalog");
    }
    long startNanos = System.nanoTime();
    DistributedPlan plan;
    Replanner replanner = new Replanner();
    Supplier<RunningJob> execution;
    if (explain.isAnalyze() && SqlTransaction.isTableWrite(explain.statement())) {
      Optional<WritePlan> write =
          run.writes()
              .planWrite(
                  new ParsedStatement(sql, explain.statement(), parameters.size()),
                  parameters,
                  scope,
                  cancellation,
                  new Replanner());
      if (write.isEmpty()) {
        return MaterializedResult.ofRows(EXPLAIN_COLUMNS, List.of(), "EXPLAIN");
      }
      plan = write.get().job().plan();
      JobPlan job = write.get().job().withPlan(plan.withProfiling());
      execution =
          () -> run.writes().runWrite(sql, write.get(), job, replanner, scope, cancellation);
    } else {
      StatementScope planningScope =
          scope.withPlanEvaluator(
              new PlanEvaluator(
                  sql, WorkloadClass.INTERACTIVE, cancellation, run.copiedTables()::addScans));
      PlannedQuery query =
          PlannedQuery.planStatement(explain.statement(), parameters, planningScope)
              .orElseThrow(
                  () -> QueryException.createUnsupported("EXPLAIN of this kind of statement"))
              .restrictScans(planningScope);
      replanner.allowSpeculation(query, planningScope);
      plan =
          explain.isAnalyze()
              ? replanner.distribute(
                  query,
                  query.logical().root(),
                  scope,
                  next -> QueryResult.resolveSplits(next.withProfiling(), scope))
              : Replanner.describePlan(query, scope);
      execution =
          () -> {
            try (QueryResult result =
                QueryResult.startQuery(
                    sql,
                    query.getColumns(),
                    plan.withProfiling(),
                    replanner,
                    WorkloadClass.INTERACTIVE,
                    scope,
                    cancellation)) {
              result.skipRows();
              return result.getJob();
            }
          };
    }
    long plannedNanos = System.nanoTime();
    RunningJob executed = explain.isAnalyze() ? execution.get() : null;
    List<String> lines =
        new ArrayList<>(
            executed == null
                ? AnalyzedPlanPrinter.formatWithoutMetrics(plan)
                : AnalyzedPlanPrinter.formatPlan(executed.getPlan().plan(), executed, scope));
    if (replanner.getRestartCount() > 0 && !plan.hasHiddenCounters()) {
      lines.add("Restarts with a new plan: " + replanner.getRestartCount());
    }
    if (explain.isAnalyze()) {
      lines.add(
          String.format(Locale.ROOT, "Planning Time: %.3f ms", (plannedNanos - startNanos) / 1e6));
      lines.add(
          String.format(
              Locale.ROOT, "Execution Time: %.3f ms", (System.nanoTime() - plannedNanos) / 1e6));
    }
    return MaterializedResult.ofRows(
        EXPLAIN_COLUMNS,
        lines.stream().map(line -> List.of(ScalarValue.ofText(line))).toList(),
        "EXPLAIN");
  }
}

package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.checkDuringExecution;
import static io.crossdock.master.statement.StatementHandler.handleStatement;
import static io.crossdock.master.statement.StatementHandler.requireSuperuser;
import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.ddl.SecretStatements;
import io.crossdock.master.statement.stream.StagedStatement;
import io.crossdock.master.statement.stream.ViewRefresh;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The statements about sources, materialized views and sinks. Staging checks the owner of an
 * output. These handlers get the object kinds that no other family matches.
 */
final class StreamHandlers {
  private StreamHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
                Statement.CreateSource.class,
                requireSuperuser("create a source"),
                StreamHandlers::stageStatement)
            .withAuditRule(AuditRule.WITH_OPTIONS.keepNumbers()),
        handleStatement(
                Statement.CreateKafkaSink.class,
                requireSuperuser("create a Kafka sink"),
                StreamHandlers::stageStatement)
            .withAuditRule(AuditRule.WITH_OPTIONS),
        handleStatement(
                Statement.CreateMaterializedView.class,
                (authorizer, create) -> authorizer.checkSchemaCreate(create.name()),
                StreamHandlers::stageStatement)
            .withAuditRule(AuditRule.AT_COMMIT.redactFailures()),
        handleStatement(
                Statement.CreateSink.class,
                StreamHandlers::authorizeSink,
                StreamHandlers::stageStatement)
            .withAuditRule(AuditRule.AT_COMMIT.redactFailures()),
        handleStatement(
            Statement.Drop.class, StatementAuthorizer::checkDrop, StreamHandlers::stageStatement),
        handleStatement(
            Statement.Rename.class,
            StatementAuthorizer::checkRename,
            StreamHandlers::stageStatement),
        handleStatement(
            Statement.ChangeOwner.class,
            StatementAuthorizer::checkOwnerChange,
            StreamHandlers::stageStatement),
        handleStatement(
            Statement.SwapViews.class, checkDuringExecution(), StreamHandlers::stageStatement),
        handleStatement(
                Statement.AddColumn.class,
                (authorizer, add) -> authorizer.checkOwner(add.kind(), add.name()),
                StreamHandlers::addColumn)
            .withAuditRule(AuditRule.WITH_NUMBERS),
        handleStatement(
                Statement.SetOptions.class,
                (authorizer, set) -> authorizer.checkOwner(set.kind(), set.name()),
                StreamHandlers::stageStatement)
            .withAuditRule(AuditRule.WITH_OPTIONS.keepNumbers()),
        handleStatement(
                Statement.RefreshView.class,
                (authorizer, refresh) ->
                    authorizer.checkOwner(ObjectKind.MATERIALIZED_VIEW, refresh.name()),
                StreamHandlers::refreshView)
            .withAuditRule(AuditRule.NEVER));
  }

  private static void authorizeSink(StatementAuthorizer authorizer, Statement.CreateSink create) {
    authorizer.checkSchemaCreate(create.name());
    authorizer.checkRelation(create.table(), Privilege.INSERT);
  }

  private static StatementResult addColumn(Statement.AddColumn add, StatementRun run) {
    if (add.kind() != ObjectKind.SOURCE) {
      throw QueryException.createUnsupported("ALTER " + add.kind() + " ... ADD COLUMN");
    }
    return stageStatement(add, run);
  }

  static StatementResult stageStatement(Statement statement, StatementRun run) {
    run.stageAuthorization();
    if (statement instanceof Statement.Drop drop) {
      run.dropDependentViews(drop);
    }
    AtomicReference<String> commandTag = new AtomicReference<>();
    StagedStatement stager =
        new StagedStatement(
            run.getServices().context(), run.getServices().streams(), run.copiedTables());
    stager.stageChange(
        run.transaction(),
        view ->
            commandTag.set(
                stager.stageStatement(
                    SecretStatements.resolveSecrets(run.parsed(), view),
                    run.scope().withTransaction(view))),
        run.cancellation());
    return MaterializedResult.ofCommand(requireNonNull(commandTag.get()));
  }

  private static StatementResult refreshView(Statement.RefreshView refresh, StatementRun run) {
    if (run.transaction().hasChanges()) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "REFRESH MATERIALIZED VIEW cannot follow a write in one transaction, because a view reads only committed changes");
    }
    ViewRefresh.refreshView(refresh.name(), run.scope(), run.cancellation());
    return MaterializedResult.ofCommand("REFRESH MATERIALIZED VIEW");
  }
}

package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.handleStatement;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.dml.CopyStatements;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlParser;
import java.util.List;

/** The statements that add, change or remove the rows of tables. */
final class WriteHandlers {
  private WriteHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
            Statement.CreateTableAs.class,
            StatementAuthorizer::checkWrite,
            WriteHandlers::executeWrite),
        handleStatement(
                Statement.Insert.class,
                StatementAuthorizer::checkWrite,
                WriteHandlers::executeWrite)
            .withAuditRule(AuditRule.NEVER),
        handleStatement(
                Statement.ChangeRows.class,
                StatementAuthorizer::checkWrite,
                WriteHandlers::executeWrite)
            .withAuditRule(AuditRule.NEVER),
        handleStatement(
                Statement.CopyFrom.class, StatementAuthorizer::checkWrite, WriteHandlers::copyRows)
            .withAuditRule(AuditRule.NEVER),
        handleStatement(
            Statement.Truncate.class,
            (authorizer, truncate) ->
                truncate
                    .tables()
                    .forEach(table -> authorizer.checkRelation(table, Privilege.TRUNCATE)),
            (truncate, run) ->
                run.stageCommand(
                    "TRUNCATE TABLE",
                    () -> truncate.tables().forEach(table -> truncateTable(table, run)))));
  }

  private static StatementResult executeWrite(Statement statement, StatementRun run) {
    ParsedStatement parsed =
        new ParsedStatement(run.parsed().sql(), statement, run.parsed().parameterCount());
    return MaterializedResult.ofCommand(
        run.writes().executeWrite(parsed, run.parameters(), run.scope(), run.cancellation()));
  }

  private static StatementResult copyRows(Statement.CopyFrom copy, StatementRun run) {
    return executeWrite(
        copy.isStdin()
            ? CopyStatements.storeClientData(
                copy, run.getCopyChannel(), run.scope(), run.transaction())
            : copy,
        run);
  }

  /** An error table must keep the files that belong to its view's state, even without a row. */
  private static void truncateTable(QualifiedName name, StatementRun run) {
    StatementScope scope = run.scope().withTransaction(run.transaction().getView());
    Relation table =
        Relations.getRelation(scope.transaction(), scope.resolveSchema(name), name.name());
    if (table.isErrorTable()) {
      String sql =
          "DELETE FROM %s.%s"
              .formatted(
                  QualifiedName.quoteIdentifier(table.schemaName()),
                  QualifiedName.quoteIdentifier(table.name()));
      var _ =
          run.writes()
              .executeWrite(
                  SqlParser.parseStatements(sql).getFirst(), List.of(), scope, run.cancellation());
    } else {
      CatalogStatements.truncateTable(name, scope, run.transaction());
    }
  }
}

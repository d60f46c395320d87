package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.checkDuringExecution;
import static io.crossdock.master.statement.StatementHandler.handleStatement;
import static io.crossdock.master.statement.StatementHandler.requireSuperuser;
import static io.crossdock.master.statement.StatementHandler.stageChange;

import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.ddl.ColumnStatements;
import io.crossdock.master.statement.ddl.CommentStatements;
import io.crossdock.master.statement.ddl.FunctionStatements;
import io.crossdock.master.statement.ddl.LayoutStatements;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.vector.QueryException;
import java.util.List;

/** The statements that define schemas, tables, views and functions. */
final class CatalogHandlers {
  private CatalogHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
            Statement.CreateSchema.class,
            requireSuperuser("create a schema"),
            stageChange("CREATE SCHEMA", CatalogStatements::createSchema)),
        handleStatement(
                Statement.CreateTable.class,
                (authorizer, create) -> authorizer.checkCreate(create.name(), false),
                (create, run) ->
                    run.stageCommand(
                        "CREATE TABLE",
                        () ->
                            CatalogStatements.createTable(create, run.scope(), run.transaction())))
            .withAuditRule(AuditRule.WITH_NUMBERS),
        handleStatement(
            Statement.CreateView.class,
            (authorizer, create) -> authorizer.checkCreate(create.name(), create.orReplace()),
            stageChange("CREATE VIEW", CatalogStatements::createView)),
        handleStatement(
            Statement.CreateFunction.class,
            (authorizer, create) -> authorizer.checkCreate(create.name(), false),
            stageChange("CREATE FUNCTION", FunctionStatements::createFunction)),
        handleStatement(
            Statement.DropFunction.class,
            checkDuringExecution(),
            stageChange("DROP FUNCTION", FunctionStatements::dropFunction)),
        handleStatement(
            Statement.Comment.class,
            (authorizer, comment) -> authorizer.checkOwner(comment.kind(), comment.name()),
            stageChange("COMMENT", CommentStatements::setComment)),
        handleStatement(
                Statement.Drop.class,
                StatementAuthorizer::checkDrop,
                CatalogHandlers::dropRelations)
            .withCondition(drop -> isTableOrView(drop.kind())),
        handleStatement(
                Statement.Drop.class,
                StatementAuthorizer::checkDrop,
                stageChange("DROP SCHEMA", CatalogStatements::dropSchemas))
            .withCondition(drop -> drop.kind() == ObjectKind.SCHEMA),
        handleStatement(
                Statement.Rename.class,
                StatementAuthorizer::checkRename,
                stageChange(rename -> "ALTER " + rename.kind(), CatalogStatements::renameRelation))
            .withCondition(rename -> isTableOrView(rename.kind())),
        handleStatement(
                Statement.Rename.class,
                StatementAuthorizer::checkRename,
                (rename, _) -> {
                  throw QueryException.createUnsupported("ALTER " + rename.kind() + " ... RENAME");
                })
            .withCondition(
                rename -> rename.kind() == ObjectKind.SCHEMA || rename.kind() == ObjectKind.JOB),
        handleStatement(
                Statement.AlterColumns.class,
                (authorizer, alter) -> authorizer.checkOwner(ObjectKind.TABLE, alter.table()),
                (alter, run) ->
                    run.stageCommand(
                        "ALTER TABLE",
                        () -> ColumnStatements.alterColumns(alter, run.scope(), run.transaction())))
            .withAuditRule(AuditRule.WITH_NUMBERS),
        handleStatement(
                Statement.SetOptions.class,
                (authorizer, set) -> authorizer.checkOwner(set.kind(), set.name()),
                (set, run) ->
                    run.stageCommand(
                        "ALTER TABLE",
                        () -> LayoutStatements.setOptions(set, run.scope(), run.transaction())))
            .withCondition(set -> set.kind() == ObjectKind.TABLE)
            .withAuditRule(AuditRule.WITH_OPTIONS.keepNumbers()));
  }

  private static StatementResult dropRelations(Statement.Drop drop, StatementRun run) {
    return run.stageCommand(
        "DROP " + drop.kind(),
        () -> {
          run.dropDependentViews(drop);
          run.stageChange(view -> CatalogStatements.dropRelations(drop, view));
        });
  }

  private static boolean isTableOrView(ObjectKind kind) {
    return kind == ObjectKind.TABLE || kind == ObjectKind.VIEW;
  }
}

package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.checkDuringExecution;
import static io.crossdock.master.statement.StatementHandler.handleStatement;
import static io.crossdock.master.statement.StatementHandler.requireSuperuser;
import static io.crossdock.master.statement.StatementHandler.stageChange;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.ddl.CatalogDefinitions;
import io.crossdock.sql.Statement;
import java.util.List;

/** The statements about the catalogs of other systems. */
final class ForeignHandlers {
  private ForeignHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
                Statement.CreateCatalog.class,
                requireSuperuser("create a catalog"),
                stageChange("CREATE CATALOG", CatalogDefinitions::createCatalog))
            .withAuditRule(AuditRule.WITH_OPTIONS),
        handleStatement(
            Statement.DropCatalog.class,
            requireSuperuser("drop a catalog"),
            stageChange("DROP CATALOG", CatalogDefinitions::dropCatalog)),
        handleStatement(
            Statement.GrantForeign.class,
            requireSuperuser("change the privileges in another catalog"),
            stageChange(
                grant -> grant.isRevoke() ? "REVOKE" : "GRANT",
                CatalogDefinitions::grantPrivileges)),
        handleStatement(
                Statement.InsertForeign.class, checkDuringExecution(), ForeignHandlers::insertRows)
            .withAuditRule(AuditRule.NEVER));
  }

  private static StatementResult insertRows(Statement.InsertForeign insert, StatementRun run) {
    return MaterializedResult.ofCommand("INSERT 0 " + new ForeignInsert(insert, run).stageRows());
  }
}

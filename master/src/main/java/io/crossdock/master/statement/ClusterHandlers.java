package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.handleStatement;
import static io.crossdock.master.statement.StatementHandler.requireSuperuser;
import static io.crossdock.master.statement.StatementHandler.stageChange;

import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.ddl.ViewDependencies;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.system.NodeVersions;
import io.crossdock.metastore.backup.BackupWriter;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.function.BiConsumer;

/** The statements that back up the cluster, or change its masters or its version. */
final class ClusterHandlers {
  private ClusterHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
                Statement.Backup.class,
                requireSuperuser("write a backup"),
                runOutsideTransaction("BACKUP", ClusterHandlers::writeBackup))
            .withAuditRule(AuditRule.IMMEDIATELY.withRedaction(Redaction.COMMENTS)),
        handleStatement(
                Statement.AddMaster.class,
                requireSuperuser("add or drop a master"),
                runOutsideTransaction(
                    "ALTER CLUSTER",
                    (add, run) ->
                        run.getServices()
                            .masterChanges()
                            .addMaster(add.name(), add.address(), run.cancellation())))
            .withAuditRule(AuditRule.IMMEDIATELY.withRedaction(Redaction.COMMENTS)),
        handleStatement(
                Statement.DropMaster.class,
                requireSuperuser("add or drop a master"),
                runOutsideTransaction(
                    "ALTER CLUSTER",
                    (drop, run) ->
                        run.getServices()
                            .masterChanges()
                            .dropMaster(drop.name(), run.cancellation())))
            .withAuditRule(AuditRule.IMMEDIATELY),
        handleStatement(
            Statement.FinalizeUpgrade.class,
            requireSuperuser("finalize an upgrade"),
            stageChange("ALTER CLUSTER", (_, scope) -> finalizeUpgrade(scope))));
  }

  private static <S extends Statement.ClusterCommand>
      StatementHandler.Execution<S> runOutsideTransaction(
          String commandTag, BiConsumer<S, StatementRun> action) {
    return (statement, run) -> {
      if (run.transaction().isExplicit() || run.transaction().hasChanges()) {
        throw new QueryException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "this statement cannot run inside a transaction block, or after a write in one query");
      }
      action.accept(statement, run);
      return MaterializedResult.ofCommand(commandTag);
    };
  }

  private static void writeBackup(Statement.Backup backup, StatementRun run) {
    MasterContext context = run.getServices().context();
    BackupWriter.Result result =
        BackupWriter.writeBackup(
            backup.location(),
            backup.options(),
            context.config(),
            context.log(),
            context.pins(),
            context.blobStore(),
            context.tableStore(),
            run.cancellation());
    run.scope()
        .addNotice(
            "wrote %s; copied %d of its %d files (%d bytes)"
                .formatted(
                    result.manifestLocation(),
                    result.copiedFileCount(),
                    result.fileCount(),
                    result.copiedBytes()));
  }

  private static void finalizeUpgrade(StatementScope scope) {
    new NodeVersions(scope.services().context(), scope.services().masters())
        .finalizeUpgrade(scope.transaction());
    ViewDependencies.bindFunctions(scope);
    StreamCatalog.trackInputNames(scope.transaction());
  }
}

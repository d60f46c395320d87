package io.crossdock.master.statement;

import static io.crossdock.master.statement.StatementHandler.handleStatement;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.authorization.AuditRule;
import io.crossdock.master.statement.authorization.StatementAuthorizer;
import io.crossdock.master.statement.authorization.TableProcedures;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** {@code CALL} of the procedures in the schema {@code system}. */
final class ProcedureHandlers {
  private ProcedureHandlers() {}

  static List<StatementHandler<?>> listHandlers() {
    return List.of(
        handleStatement(
                Statement.Call.class,
                ProcedureHandlers::authorizeCall,
                ProcedureHandlers::executeCall)
            .withAuditRule(AuditRule.AT_COMMIT.withRedaction(Redaction.COMMENTS)));
  }

  private static void authorizeCall(StatementAuthorizer authorizer, Statement.Call call) {
    TableProcedures.findOwnedTable(call)
        .ifPresentOrElse(
            table -> authorizer.checkOwner(ObjectKind.TABLE, table),
            () -> authorizer.getAccessControl().checkSuperuser("call " + call.name()));
  }

  private static StatementResult executeCall(Statement.Call call, StatementRun run) {
    if (call.name().toString().equals(TableProcedures.REWRITE)) {
      rewriteDataFiles(call, run);
      return MaterializedResult.ofCommand("CALL");
    }
    boolean isAlone = !run.transaction().isExplicit() && !run.transaction().hasChanges();
    Procedures.findColumnErasure(call)
        .ifPresent(erasure -> {
          new RowErasure(erasure.tableName(), run).rewriteFiles();
          eraseDroppedColumns(erasure, run);
          List<String> holders = ErasureHolders.listHolders(erasure.tableName(), run.scope());
          if (holders.isEmpty()) {
            return;
          }
          // The error rolls a transaction back, which can need the snapshots that would expire.
          if (isAlone) {
            commitSeparately(call, run);
          }
          throw new QueryException(
              SqlState.OBJECT_IN_USE,
              "%s, because %s"
                  .formatted(
                      isAlone
                          ? "the snapshots have expired, but erased rows can remain"
                          : "no snapshot has expired, and the erasure would be incomplete",
                      String.join("; ", holders)));
        });
    return run.stageCommand(
        "CALL",
        () ->
            Procedures.stageCall(call, run.scope(), run.transaction())
                .ifPresent(rewrite ->
                    run.writes()
                        .rewriteFiles(
                            run.parsed().sql(), rewrite, run.scope(), run.cancellation())));
  }

  private static void commitSeparately(Statement.Call expiry, StatementRun run) {
    SqlTransaction transaction =
        new SqlTransaction(run.getServices().context(), Instant.now(), null);
    try (SnapshotPins.Pin _ = transaction.acquireStatementPin()) {
      StatementScope scope = run.scope().withTransaction(transaction.refreshView());
      transaction.stageChange(
          view -> StatementHandlers.authorizeStatement(expiry, scope.withTransaction(view)));
      var _ = Procedures.stageCall(expiry, scope, transaction);
      transaction.commit(run.cancellation());
    } catch (RuntimeException e) {
      transaction.rollBack(QueryException.from(e));
      throw e;
    }
  }

  private static void eraseDroppedColumns(ColumnErasure erasure, StatementRun run) {
    SqlTransaction transaction = run.transaction();
    StatementScope scope = run.scope().withTransaction(transaction.getView());
    List<String> locations = erasure.findFiles(scope);
    ColumnErasure separate =
        locations.isEmpty() ? null : erasure.findSeparateErasure(scope).orElse(null);
    if (separate != null) {
      Set<String> committedLocations = erasure.selectCommittedFiles(locations, scope);
      Set<String> removedLocations = erasure.listRemovedFiles(scope);
      transaction.getStatementPin().narrowTo(List.of());
      new RewriteCommitter(separate.tableName(), false)
          .commitRewrites(
              run.parsed().sql(), List.copyOf(committedLocations), scope, run.cancellation());
      transaction.getStatementPin().widen();
      transaction.getReads().discardStatementReads();
      scope = scope.withTransaction(transaction.refreshView());
      // The view of a REPEATABLE READ transaction lacks the separate commits.
      if (committedLocations.containsAll(locations)) {
        locations =
            separate
                .findFiles(
                    scope.withTransaction(
                        new MetadataTransaction(
                            run.getServices().context().log().getLocalSnapshot())))
                .stream()
                .filter(location -> !removedLocations.contains(location))
                .toList();
      }
    }
    if (!locations.isEmpty()) {
      var _ =
          run.writes()
              .executeWrite(erasure.buildUpdate(scope), List.of(), scope, run.cancellation());
    }
  }

  /** A separate commit changes no row, but would conflict with what this transaction has done. */
  private static boolean canCommitSeparately(
      QualifiedName tableName, StatementScope scope, SqlTransaction transaction) {
    return !transaction.hasChanges()
        && !transaction.holdsResources()
        && !transaction.getReads().hasQueried(scope.getWritableTable(tableName));
  }

  private static void rewriteDataFiles(Statement.Call call, StatementRun run) {
    SqlTransaction transaction = run.transaction();
    StatementScope scope = run.scope();
    List<List<DataFileInfo>> groups = Procedures.selectRewrittenFiles(call, scope);
    QualifiedName tableName = SqlParser.parseName(call.arguments().getFirst());
    if (!canCommitSeparately(tableName, scope, transaction)) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s commits in steps, so it must be the first statement of a READ COMMITTED transaction"
              .formatted(call.name()));
    }
    transaction.getStatementPin().narrowTo(List.of());
    new RewriteCommitter(tableName, false)
        .commitGroups(run.parsed().sql(), groups, scope, run.cancellation());
    transaction.getReads().discardStatementReads();
  }
}

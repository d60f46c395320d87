package io.crossdock.master.statement;

import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableLayout;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Set;

/** Rewrites the files of a table that have a deletion vector, and so the values of deleted rows. */
record RowErasure(QualifiedName tableName, StatementRun run) {
  private static final int MAX_ATTEMPT_COUNT = 5;

  void rewriteFiles() {
    StatementScope scope = run.scope();
    Relation table =
        Relations.getRelation(
            scope.transaction(), scope.resolveSchema(tableName), tableName.name());
    // The job of a view rewrites its files, and an error table is copy-on-write.
    if (table.kind() != Relation.Kind.TABLE || table.isErrorTable()) {
      return;
    }
    if (Relations.findRelation(scope.transaction().getSnapshot(), table.schemaName(), table.name())
        .filter(table::equals)
        .isPresent()) {
      commitSeparately(scope, run.transaction());
      return;
    }
    // A separate commit would conflict with this transaction's changes of the table.
    List<String> locations = listPaths(scope.loadTable(table).listFilesWithDeletedRows());
    if (!locations.isEmpty()) {
      run.writes()
          .rewriteFiles(
              run.parsed().sql(), new FileRewrite(tableName, locations), scope, run.cancellation());
    }
  }

  /** Rows that are deleted during the rewrites can remain. */
  private void commitSeparately(StatementScope scope, SqlTransaction transaction) {
    List<DataFileInfo> files = loadLatestVersion(scope).listFilesWithDeletedRows();
    for (int attempt = 0; !files.isEmpty(); attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not erase the deleted rows of table %s: other transactions keep changing data file %s"
                .formatted(tableName, files.getFirst().path()));
      }
      transaction.getStatementPin().narrowTo(List.of());
      new RewriteCommitter(tableName, false)
          .commitGroups(
              run.parsed().sql(), TableLayout.groupByPartition(files), scope, run.cancellation());
      transaction.getStatementPin().widen();
      transaction.getReads().discardStatementReads();
      transaction.refreshView();
      files = loadLatestVersion(scope).describeFiles(Set.copyOf(listPaths(files)));
    }
  }

  /** The view of a REPEATABLE READ transaction lacks later commits. */
  private IcebergTable loadLatestVersion(StatementScope scope) {
    StatementScope latest =
        scope.withTransaction(
            new MetadataTransaction(scope.services().context().log().getLocalSnapshot()));
    return latest.loadTable(latest.getWritableTable(tableName));
  }

  private static List<String> listPaths(List<DataFileInfo> files) {
    return files.stream().map(DataFileInfo::path).toList();
  }
}

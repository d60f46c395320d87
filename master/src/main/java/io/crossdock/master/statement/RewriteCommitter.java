package io.crossdock.master.statement;

import com.google.common.collect.Lists;
import io.crossdock.catalog.DataFileInfo;
import io.crossdock.master.statement.dml.FileRewrite;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Rewrites files of a table in transactions of its own.
 *
 * @param yieldsToRowChanges whether a commit fails with 55006 while a statement changes rows of the
 *     table
 */
public record RewriteCommitter(QualifiedName tableName, boolean yieldsToRowChanges) {
  /** Bounds the work that a conflict discards, and the disk space of a sort. */
  private static final long STEP_BYTES_PER_WORKER = 1L << 30;

  /** Rewrites whole {@code groups} in each step. */
  public void commitGroups(
      String sql,
      List<List<DataFileInfo>> groups,
      StatementScope scope,
      Cancellation cancellation) {
    long maxBytes =
        STEP_BYTES_PER_WORKER * scope.services().context().membership().getLiveWorkers().size();
    List<DataFileInfo> files = new ArrayList<>();
    long sizeBytes = 0;
    for (int index = 0; index < groups.size(); index++) {
      files.addAll(groups.get(index));
      sizeBytes += groups.get(index).stream().mapToLong(DataFileInfo::sizeBytes).sum();
      if (index == groups.size() - 1 || sizeBytes >= maxBytes) {
        commitRewrites(sql, files.stream().map(DataFileInfo::path).toList(), scope, cancellation);
        files.clear();
        sizeBytes = 0;
      }
    }
  }

  /**
   * Rewrites {@code locations} in separate transactions, as jobs whose statement is shown as {@code
   * sql}. A conflict halves the set of files, so concurrent row changes cannot undo all progress.
   */
  void commitRewrites(
      String sql, List<String> locations, StatementScope scope, Cancellation cancellation) {
    if (!tryCommitRewrite(sql, locations, scope, cancellation) && locations.size() > 1) {
      Lists.partition(locations, Math.ceilDiv(locations.size(), 2))
          .forEach(half -> commitRewrites(sql, half, scope, cancellation));
    }
  }

  private boolean tryCommitRewrite(
      String sql, List<String> locations, StatementScope callScope, Cancellation cancellation) {
    StatementServices services = callScope.services();
    SqlTransaction transaction = new SqlTransaction(services.context(), Instant.now(), null);
    try (SnapshotPins.Pin _ = transaction.acquireStatementPin()) {
      StatementScope scope = callScope.withTransaction(transaction.refreshView());
      List<String> liveLocations =
          scope
              .loadTable(scope.getWritableTable(tableName))
              .describeFiles(Set.copyOf(locations))
              .stream()
              .map(DataFileInfo::path)
              .toList();
      if (!liveLocations.isEmpty()) {
        new StatementExecutor(services, transaction)
            .getWriteRunner()
            .rewriteFiles(sql, new FileRewrite(tableName, liveLocations), scope, cancellation);
        String tableId = scope.getWritableTable(tableName).id();
        transaction.stageChange(view -> {
          if (yieldsToRowChanges && WriteIntent.isRewriting(view, tableId)) {
            throw new QueryException(
                SqlState.OBJECT_IN_USE, "a statement is changing the rows of " + tableName);
          }
        });
        transaction.commit(cancellation);
      }
      return true;
    } catch (RuntimeException e) {
      QueryException failure = QueryException.from(e);
      transaction.rollBack(failure);
      if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
        throw e;
      }
      return false;
    }
  }
}

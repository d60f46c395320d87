package io.crossdock.master.session;

import io.crossdock.master.statement.StatementExecutor;
import io.crossdock.master.statement.dml.InsertBuffer;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits concurrent transactions that consist of an {@link InsertBuffer} as one write: one job,
 * one table version and one log entry. A group collects members while its predecessor commits, so
 * an uncontended transaction does not wait. Thread-safe.
 *
 * <p>The members have the same role, settings and target, so each check of the group's transaction
 * is that of every member. If the group fails, each member commits alone and gets its own error.
 */
final class GroupCommitter {
  /** A transaction commits alone after other members have cancelled this many of its groups. */
  private static final int MAX_GROUP_ATTEMPTS = 3;

  private record Key(
      InsertBuffer.Target target,
      String userName,
      @Nullable String roleId,
      SessionSettings settings) {}

  /** The thread of the first member runs the commit. */
  private static final class Group {
    final List<InsertBuffer> members = new ArrayList<>();
    final Cancellation cancellation = new Cancellation();

    /** Completes with the error, if the rows are not known to be committed. */
    final CompletableFuture<Optional<QueryException>> failure = new CompletableFuture<>();

    final CompletableFuture<?> predecessorEnd;

    /** A cancelled group fails before its predecessor has ended. */
    final CompletableFuture<?> end;

    double fillRatio;
    boolean isClosed;

    Group(@Nullable Group predecessor) {
      predecessorEnd =
          predecessor == null ? CompletableFuture.completedFuture(null) : predecessor.end;
      end = CompletableFuture.allOf(predecessorEnd, failure);
    }
  }

  private final StatementServices services;
  private final Map<Key, Group> lastGroups = new HashMap<>();

  GroupCommitter(StatementServices services) {
    this.services = services;
  }

  /**
   * Returns once {@code rows} are committed, with a group or by {@code singleCommit}, which commits
   * the caller's own transaction.
   */
  void commitRows(
      InsertBuffer rows,
      Role user,
      SessionSettings settings,
      Cancellation cancellation,
      Runnable singleCommit) {
    Key key =
        new Key(
            rows.getTarget(), user.name(), user.id(), settings.withValue("application_name", ""));
    for (int attempt = 0; attempt < MAX_GROUP_ATTEMPTS; attempt++) {
      Group group;
      boolean isFirstMember;
      synchronized (this) {
        group = lastGroups.get(key);
        if (group == null || group.isClosed || group.fillRatio + rows.getFillRatio() > 1) {
          group = new Group(group);
          lastGroups.put(key, group);
        }
        isFirstMember = group.members.isEmpty();
        group.members.add(rows);
        group.fillRatio += rows.getFillRatio();
      }
      cancellation.addListener(group.cancellation::cancel);
      if (isFirstMember) {
        runGroup(key, group, user, singleCommit);
      }
      QueryException failure = group.failure.join().orElse(null);
      if (failure == null) {
        return;
      } else if (group.members.size() == 1
          || failure.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        throw failure;
      }
      cancellation.throwIfCancelled();
      if (failure.getSqlState() != SqlState.QUERY_CANCELED) {
        break;
      }
    }
    singleCommit.run();
  }

  private void runGroup(Key key, Group group, Role user, Runnable singleCommit) {
    QueryException failure = null;
    try {
      try {
        group.cancellation.waitFor(group.predecessorEnd);
      } finally {
        synchronized (this) {
          group.isClosed = true;
        }
      }
      if (group.members.size() == 1) {
        singleCommit.run();
      } else {
        commitGroup(
            InsertBuffer.mergeBuffers(group.members), user, key.settings(), group.cancellation);
      }
    } catch (Throwable e) {
      failure = QueryException.from(e);
    }
    group.cancellation.close();
    group.end.thenRun(() -> {
      synchronized (this) {
        lastGroups.remove(key, group);
      }
    });
    group.failure.complete(Optional.ofNullable(failure));
  }

  /** Throws 40003 if the rows may have been committed. */
  private void commitGroup(
      InsertBuffer rows, Role user, SessionSettings settings, Cancellation cancellation) {
    Instant startTime = Instant.now();
    SqlTransaction transaction = new SqlTransaction(services.context(), startTime, user);
    try (SnapshotPins.Pin _ = transaction.acquireStatementPin()) {
      services.context().log().readSnapshot();
      StatementScope scope =
          new StatementScope(
              services,
              transaction.startStatement(rows.getFirstStatement().statement(), true),
              user.name(),
              settings,
              startTime,
              startTime,
              _ -> {});
      new StatementExecutor(services, transaction).writeRows(rows, scope, cancellation);
      transaction.commit(cancellation);
    } catch (Throwable e) {
      QueryException failure = QueryException.from(e);
      transaction.rollBack(failure);
      throw transaction.mayBeCommitted()
          ? new QueryException(SqlState.STATEMENT_COMPLETION_UNKNOWN, failure.getMessage(), failure)
          : failure;
    }
  }
}

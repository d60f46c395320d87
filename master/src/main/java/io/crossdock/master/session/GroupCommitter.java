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
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Commits concurrent transactions that consist of an {@link InsertBuffer} as one write: one job,
 * one table version and one log entry. A group collects members while its predecessor commits, so
 * an uncontended transaction does not wait. Thread-safe.
 *
 * <p>The members have the same role, settings and target, so each check of the group's transaction
 * is that of every member. If the group fails, each member commits alone and gets its own error.
 *
 * <p>A cancelled member leaves a group that has not started. Otherwise it cancels the group's
 * write, and the other members join the next group.
 */
final class GroupCommitter {
  /**
   * The time for which a repeated write continues after the cancellation of one member. It doubles
   * with each repetition: after a stall, the timeouts of the waiting members expire in such quick
   * succession that they would otherwise cancel every write.
   */
  private static final Duration FIRST_GRACE_PERIOD = Duration.ofMillis(250);

  private static final int MAX_GRACE_DOUBLINGS = 5;

  private record Key(
      InsertBuffer.Target target,
      String userName,
      @Nullable String roleId,
      SessionSettings settings) {}

  /** The thread of the member that closes the group runs the commit. */
  private static final class Group {
    final List<InsertBuffer> members = new ArrayList<>();
    final Cancellation cancellation = new Cancellation();

    /** Completes with the error, if the rows are not known to be committed. */
    final CompletableFuture<Optional<QueryException>> failure = new CompletableFuture<>();

    final CompletableFuture<?> predecessorEnd;

    /** A group that all members have left finishes before its predecessor has ended. */
    final CompletableFuture<?> end;

    double fillRatio;
    boolean isClosed;

    /** The most cancelled writes that one of the members was part of. */
    int retryCount;

    final AtomicInteger cancelledMemberCount = new AtomicInteger();

    Group(@Nullable Group predecessor) {
      predecessorEnd =
          predecessor == null ? CompletableFuture.completedFuture(null) : predecessor.end;
      end = CompletableFuture.allOf(predecessorEnd, failure);
    }

    /** Requires that the group is closed. Does not block. */
    void cancelMember(QueryException reason) {
      int cancelledCount = cancelledMemberCount.incrementAndGet();
      if (retryCount == 0 || cancelledCount == members.size()) {
        cancellation.cancel(reason);
      } else if (cancelledCount == 1) {
        long delayMillis =
            FIRST_GRACE_PERIOD.toMillis() << Math.min(retryCount - 1, MAX_GRACE_DOUBLINGS);
        CompletableFuture.delayedExecutor(
                delayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
            .execute(() -> cancellation.cancel(reason));
      }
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
    for (int retryCount = 0; ; retryCount++) {
      Group group = joinGroup(key, rows, retryCount);
      try {
        cancellation.waitFor(group.predecessorEnd);
      } catch (QueryException reason) {
        if (tryLeaveGroup(key, group, rows)) {
          throw reason;
        }
      }
      boolean isWriter = tryCloseGroup(group);
      cancellation.addListener(group::cancelMember);
      if (isWriter) {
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
      if (group.cancellation.findReason() == null) {
        singleCommit.run();
        return;
      }
    }
  }

  private synchronized Group joinGroup(Key key, InsertBuffer rows, int retryCount) {
    Group group = lastGroups.get(key);
    if (group == null || group.isClosed || group.fillRatio + rows.getFillRatio() > 1) {
      group = new Group(group);
      lastGroups.put(key, group);
    }
    group.members.add(rows);
    group.fillRatio += rows.getFillRatio();
    group.retryCount = Math.max(group.retryCount, retryCount);
    return group;
  }

  /** Returns false if {@code rows} are already part of the group's write. */
  private synchronized boolean tryLeaveGroup(Key key, Group group, InsertBuffer rows) {
    if (group.isClosed) {
      return false;
    }
    group.members.remove(rows);
    group.fillRatio -= rows.getFillRatio();
    if (group.members.isEmpty()) {
      group.isClosed = true;
      finishGroup(key, group, null);
    }
    return true;
  }

  /** Returns false if another member has closed the group. */
  private synchronized boolean tryCloseGroup(Group group) {
    boolean wasOpen = !group.isClosed;
    group.isClosed = true;
    return wasOpen;
  }

  private void runGroup(Key key, Group group, Role user, Runnable singleCommit) {
    QueryException failure = null;
    try {
      group.cancellation.throwIfCancelled();
      if (group.members.size() == 1) {
        singleCommit.run();
      } else {
        commitGroup(
            InsertBuffer.mergeBuffers(group.members), user, key.settings(), group.cancellation);
      }
    } catch (Throwable e) {
      failure = QueryException.from(e);
    }
    finishGroup(key, group, failure);
  }

  private void finishGroup(Key key, Group group, @Nullable QueryException failure) {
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
      new StatementExecutor(services, transaction)
          .getWriteRunner()
          .writeRows(rows, scope, cancellation);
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

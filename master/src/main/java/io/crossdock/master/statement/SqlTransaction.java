package io.crossdock.master.statement;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.MasterContext;
import io.crossdock.master.catalog.SnapshotPins;
import io.crossdock.master.catalog.WriteIntent;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A SQL transaction: a list of staged metadata changes that commit as one log entry.
 *
 * <p>Each statement reads a new snapshot with the staged changes applied to it, which is READ
 * COMMITTED. A change is a function, so after a conflict it is applied again to the newer snapshot,
 * and fails only if it cannot be. Not thread-safe.
 */
public final class SqlTransaction {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlTransaction.class);

  /** A view this many log entries old is renewed before the commit, well within deduplication. */
  private static final int MAX_VIEW_AGE = 1000;

  private static final Duration COMMIT_TICKET_TIMEOUT = Duration.ofMinutes(1);

  private final MetadataLog log;
  private final SnapshotPins pins;
  private final CommitQueue commitQueue;
  private final Instant startTime;
  private final List<Consumer<MetadataTransaction>> changes = new ArrayList<>();
  private final List<String> writeIds = new ArrayList<>();
  private final List<Consumer<Optional<QueryException>>> endListeners = new ArrayList<>();
  private @Nullable MetadataTransaction view;
  private SnapshotPins.@Nullable Pin statementPin;
  private boolean isExplicit;

  public SqlTransaction(MasterContext context, Instant startTime) {
    log = context.log();
    pins = context.pins();
    commitQueue =
        new CommitQueue(
            log, context.config().name(), COMMIT_TICKET_TIMEOUT, Thread::startVirtualThread);
    this.startTime = startTime;
  }

  public Instant getStartTime() {
    return startTime;
  }

  /** Marks the transaction as started by BEGIN. */
  public void markExplicit() {
    isExplicit = true;
  }

  public boolean isExplicit() {
    return isExplicit;
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /**
   * Returns the pin of the next statement, which the caller closes after that statement's result.
   */
  public SnapshotPins.Pin acquireStatementPin() {
    statementPin = pins.acquirePin();
    return statementPin;
  }

  public SnapshotPins.Pin getStatementPin() {
    return requireNonNull(statementPin);
  }

  /** Returns the current metadata with the staged changes. The caller holds a snapshot pin. */
  public MetadataTransaction refreshView() {
    MetadataTransaction next = new MetadataTransaction(log.readSnapshot());
    try {
      changes.forEach(change -> change.accept(next));
    } catch (QueryException e) {
      if (isExplicit && e.getSqlState().getCode().startsWith("42")) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent change: " + e.getMessage(),
            e);
      }
      throw e;
    }
    view = next;
    return next;
  }

  /** Applies {@code change} to the latest view and stages it. After a failure, roll back. */
  public void stageChange(Consumer<MetadataTransaction> change) {
    change.accept(requireNonNull(view));
    changes.add(change);
  }

  /** Logs a write's intent now, and aborts the write unless this transaction commits. */
  void beginWrite(String writeId, WriteIntent intent) {
    writeIds.add(writeId);
    log.update(transaction -> intent.addTo(transaction, writeId));
  }

  /**
   * For UPDATE, DELETE and MERGE, suspends compaction of the target until this transaction ends,
   * and returns a scope with a later snapshot. Their planning runs a query, during which a
   * compaction would replace the files that it finds.
   */
  public StatementScope suspendCompaction(Statement statement, StatementScope scope) {
    if (!(statement instanceof Statement.ChangeRows change)) {
      return scope;
    }
    MasterContext context = scope.services().context();
    String writeId = context.ownership().generateJobId();
    beginWrite(
        writeId,
        scope
            .services()
            .createIntent(
                context.getRelationDirectory(writeId),
                scope.getWritableTable(change.table()).id()));
    StatementScope later = scope.withTransaction(refreshView());
    stageChange(next -> next.remove(WriteIntent.KEYSPACE, writeId));
    return later;
  }

  /** Calls {@code listener} at the end, with the error unless the transaction committed. */
  void addEndListener(Consumer<Optional<QueryException>> listener) {
    endListeners.add(listener);
  }

  /** Commits the staged changes. After a failure, roll back. */
  public void commit() {
    if (hasChanges()) {
      try (SnapshotPins.Pin _ = pins.acquirePin()) {
        MetadataTransaction attempt = requireNonNull(view);
        if (log.getLocalSnapshot().getIndex() - attempt.getSnapshot().getIndex() > MAX_VIEW_AGE) {
          attempt = refreshView();
        }
        commitQueue.commitInOrder(attempt, this::refreshView);
      }
    }
    endListeners.forEach(listener -> listener.accept(Optional.empty()));
  }

  /** Discards the changes. Safe after a commit of unknown outcome: an abort needs the intent. */
  public void rollBack(QueryException reason) {
    endListeners.forEach(listener -> listener.accept(Optional.of(reason)));
    if (writeIds.isEmpty()) {
      return;
    }
    // If this fails for lack of a quorum, the leader aborts the writes when this incarnation ends.
    Thread.startVirtualThread(() -> {
      try {
        log.update(transaction ->
            writeIds.forEach(writeId -> WriteIntent.abortWrite(transaction, writeId)));
      } catch (QueryException e) {
        LOGGER.warn("Could not abort writes {}: {}", writeIds, e.getMessage());
      }
    });
  }
}

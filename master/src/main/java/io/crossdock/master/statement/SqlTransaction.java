package io.crossdock.master.statement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.MasterContext;
import io.crossdock.master.catalog.Garbage;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.catalog.Role;
import io.crossdock.master.catalog.SnapshotPins;
import io.crossdock.master.catalog.WriteIntent;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.master.metadata.MetadataTransaction.Binding;
import io.crossdock.sql.Statement;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A SQL transaction: a list of staged metadata changes that commit as one log entry.
 *
 * <p>Each statement reads a snapshot with the staged changes applied to it. A change is a function,
 * so after a conflict it is applied again to the newer snapshot. Once its statement has finished,
 * it must resolve its names to the same objects. Not thread-safe.
 */
public final class SqlTransaction {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlTransaction.class);

  /** A view this many log entries old is renewed before the commit, well within deduplication. */
  private static final int MAX_VIEW_AGE = 1000;

  private static final int MAX_FILES_PER_LOG_ENTRY = 5000;
  private static final Duration COMMIT_TICKET_TIMEOUT = Duration.ofMinutes(1);

  /**
   * A change, and the objects that it resolved.
   *
   * @param toleratesCreation whether the statement is a CREATE with IF NOT EXISTS
   */
  private record StagedChange(
      Consumer<MetadataTransaction> action, Set<Binding> bindings, boolean toleratesCreation) {
    void checkBindings(Set<Binding> current) {
      Set<Binding> changed =
          toleratesCreation
              ? Sets.filter(bindings, binding -> current.stream().anyMatch(binding::contradicts))
              : Sets.symmetricDifference(bindings, current);
      if (!changed.isEmpty()) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: another transaction created, dropped or renamed \"%s\""
                .formatted(changed.iterator().next().key().replace('\0', '.')));
      }
    }
  }

  /** The position to which {@link #rollBackTo} returns. */
  public record Mark(int changeCount, int writeCount, int listenerCount) {}

  private final MetadataLog log;
  private final SnapshotPins pins;
  private final BlobStore blobStore;
  private final TableStore tableStore;
  private final CommitQueue commitQueue;
  private final Instant startTime;
  private final @Nullable Role user;
  private final TransactionReads reads = new TransactionReads();
  private final List<StagedChange> changes = new ArrayList<>();

  /** By the index of their change, which can prepare more files whenever it is applied again. */
  private final ListMultimap<Integer, String> preparedFiles = ArrayListMultimap.create();

  private final List<String> writeIds = new ArrayList<>();
  private final List<Consumer<Optional<QueryException>>> endListeners = new ArrayList<>();
  private @Nullable MetadataTransaction view;
  private SnapshotPins.@Nullable Pin statementPin;
  private boolean isExplicit;
  private boolean isRepeatableRead;

  /** The view in which the current statement resolves the tables that it reads. */
  private @Nullable MetadataTransaction statementView;

  /** The target of the current statement, if that is a row change. */
  private @Nullable String changedTableId;

  private boolean statementToleratesCreation;

  /** How many of the changes belong to finished statements. */
  private int boundChangeCount;

  /** The index of the change that is being applied again, if any. */
  private @Nullable Integer reappliedChangeIndex;

  /** Whether {@code view} contains changes that were rolled back. */
  private boolean isViewStale;

  /** {@code user} is the role that logged in; null for a job, whose role cannot be dropped. */
  public SqlTransaction(MasterContext context, Instant startTime, @Nullable Role user) {
    this.user = user;
    log = context.log();
    pins = context.pins();
    blobStore = context.blobStore();
    tableStore = context.tableStore();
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

  /** Selects the isolation level. Requires that {@link #hasSnapshot} is false. */
  public void setRepeatableRead(boolean isEnabled) {
    isRepeatableRead = isEnabled;
  }

  /** Returns whether a statement has read the metadata. */
  public boolean hasSnapshot() {
    return view != null;
  }

  /** Returns whether the transaction delays a compaction or the deletion of files. */
  public boolean holdsResources() {
    return !writeIds.isEmpty() || reads.hasFixedSnapshot();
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

  /**
   * Returns the view for describing or executing {@code statement}. The caller holds a snapshot
   * pin, and has called {@link MetadataLog#readSnapshot} since it received the statement.
   */
  public MetadataTransaction startStatement(Statement statement, boolean isExecution) {
    if (statementView != null) {
      reads.addStatement(statementView, changedTableId);
    }
    changedTableId = null;
    if (isRepeatableRead
        && !reads.hasFixedSnapshot()
        && !(statement instanceof Statement.WaitForJob)) {
      reads.fixSnapshot(pins.acquirePin(), log.getLocalSnapshot());
    }
    boundChangeCount = changes.size();
    statementToleratesCreation =
        switch (statement) {
          case Statement.CreateTable create -> create.ifNotExists();
          case Statement.CreateTableAs create -> create.ifNotExists();
          case Statement.CreateSchema create -> create.ifNotExists();
          default -> false;
        };
    MetadataTransaction next = refreshView();
    // The execution of a query can reuse the plan of its description.
    statementView = isExecution || statement instanceof Statement.Query ? next : null;
    return next;
  }

  /** Returns a later view for the current statement. The caller holds a snapshot pin. */
  public MetadataTransaction refreshView() {
    return applyChanges(reads.selectSnapshot(log.getLocalSnapshot()));
  }

  private MetadataTransaction buildCommitAttempt() {
    return applyChanges(log.readSnapshot());
  }

  private MetadataTransaction applyChanges(MetadataSnapshot snapshot) {
    MetadataTransaction next = new MetadataTransaction(snapshot);
    if (user != null) {
      user.checkNotDropped(next);
    }
    try {
      for (int i = 0; i < changes.size(); i++) {
        StagedChange change = changes.get(i);
        reappliedChangeIndex = i;
        Set<Binding> bindings = next.applyChange(change.action());
        if (i < boundChangeCount) {
          change.checkBindings(bindings);
        } else {
          // The client has no result yet, so the statement can be ordered after the other commit.
          changes.set(i, new StagedChange(change.action(), bindings, change.toleratesCreation()));
        }
      }
    } catch (QueryException e) {
      if (isExplicit && e.getSqlState().getCode().startsWith("42")) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent change: " + e.getMessage(),
            e);
      }
      throw e;
    } finally {
      reappliedChangeIndex = null;
    }
    view = next;
    isViewStale = false;
    return next;
  }

  /** Applies {@code change} to the latest view and stages it. After a failure, roll back. */
  public void stageChange(Consumer<MetadataTransaction> change) {
    changes.add(
        new StagedChange(
            change, requireNonNull(view).applyChange(change), statementToleratesCreation));
  }

  /**
   * Precedes a change that discards all rows of {@code table}, so that it cannot discard a row that
   * an earlier statement, which may have copied the table, did not see.
   */
  void stageDiscardCheck(Relation table) {
    stageChange(reads.buildDiscardCheck(table, tableStore));
  }

  /** See {@link TransactionReads#hasQueried}. */
  boolean hasQueried(Relation table) {
    return reads.hasQueried(table);
  }

  /** Registers metadata files that a rollback deletes. */
  void addPreparedFiles(List<String> files) {
    preparedFiles.putAll(
        reappliedChangeIndex == null ? changes.size() : reappliedChangeIndex, files);
  }

  /** Returns {@code garbage} of {@code table} as entries of bounded size, for a change to add. */
  List<Garbage> prepareGarbage(Garbage garbage, Relation table) {
    List<Garbage> entries = garbage.storeLongLists(blobStore, table.directory() + "/metadata");
    addPreparedFiles(Garbage.listStoredLocations(entries));
    return entries;
  }

  /** Logs a write's intent now, and aborts the write unless this transaction commits. */
  void beginWrite(String writeId, WriteIntent intent) {
    writeIds.add(writeId);
    MetadataTransaction entry = new MetadataTransaction(log.getLocalSnapshot());
    intent.addTo(entry, writeId);
    checkState(log.commit(entry), "the unconditional intent of write %s had a conflict", writeId);
  }

  /**
   * For a row change, suspends compaction of the target until this transaction ends, and returns a
   * scope with a later snapshot, whose files no compaction replaces.
   */
  public StatementScope suspendCompaction(Statement statement, StatementScope scope) {
    if (!(statement instanceof Statement.ChangeRows change)) {
      return scope;
    }
    MasterContext context = scope.services().context();
    String writeId = context.ownership().generateJobId();
    changedTableId = scope.getWritableTable(change.table()).id();
    beginWrite(
        writeId,
        scope.services().createIntent(context.getRelationDirectory(writeId), changedTableId));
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
        if (isExplicit || reads.hasFixedSnapshot()) {
          boundChangeCount = changes.size();
        }
        MetadataTransaction attempt = requireNonNull(view);
        if (isViewStale
            || reads.hasFixedSnapshot()
            || log.getLocalSnapshot().getIndex() - attempt.getSnapshot().getIndex()
                > MAX_VIEW_AGE) {
          attempt = buildCommitAttempt();
        }
        commitAttempt(attempt);
      }
    }
    reads.close();
    endListeners.forEach(listener -> listener.accept(Optional.empty()));
  }

  /**
   * Afterwards, a rollback deletes the prepared files only if the commit is known to have failed.
   */
  private void commitAttempt(MetadataTransaction attempt) {
    boolean mayBeCommitted = true;
    try {
      commitQueue.commitInOrder(attempt, this::buildCommitAttempt);
    } catch (QueryException e) {
      mayBeCommitted = e.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
      throw e;
    } finally {
      if (mayBeCommitted) {
        preparedFiles.clear();
      }
    }
  }

  /** Discards the changes. Safe after a commit of unknown outcome: an abort needs the intent. */
  public void rollBack(QueryException reason) {
    rollBackTo(new Mark(0, 0, 0), reason);
    reads.close();
  }

  /** Requires that no statement is staging changes. */
  public Mark createMark() {
    return new Mark(changes.size(), writeIds.size(), endListeners.size());
  }

  private static <T> List<T> removeTail(List<T> elements, int startIndex) {
    return drainElements(elements.subList(startIndex, elements.size()));
  }

  private static <T> List<T> drainElements(Collection<T> elements) {
    List<T> removed = List.copyOf(elements);
    elements.clear();
    return removed;
  }

  /** Discards the changes after {@code mark}. What their statements read still causes conflicts. */
  public void rollBackTo(Mark mark, QueryException reason) {
    removeTail(endListeners, mark.listenerCount())
        .forEach(listener -> listener.accept(Optional.of(reason)));
    changes.subList(mark.changeCount(), changes.size()).clear();
    boundChangeCount = changes.size();
    isViewStale = true;
    List<String> abortedIds = removeTail(writeIds, mark.writeCount());
    List<String> unusedFiles =
        drainElements(
            Multimaps.filterKeys(preparedFiles, index -> index >= mark.changeCount()).values());
    if (abortedIds.isEmpty() && unusedFiles.isEmpty()) {
      return;
    }
    // If this fails for lack of a quorum, the leader aborts the writes when this incarnation ends.
    Thread.startVirtualThread(() -> {
      try {
        log.update(transaction ->
            abortedIds.forEach(writeId -> WriteIntent.abortWrite(transaction, writeId)));
        for (List<String> files : Lists.partition(unusedFiles, MAX_FILES_PER_LOG_ENTRY)) {
          log.update(transaction -> Garbage.addFiles(transaction, files));
        }
      } catch (QueryException e) {
        LOGGER.warn("Could not abort writes {}: {}", abortedIds, e.getMessage());
      }
    });
  }
}

package io.crossdock.metastore.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataTransaction.Binding;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.warehouse.WarehouseLease;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.sql.Statement;
import io.crossdock.storage.BlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SQL transaction: a list of staged metadata changes that commit as one log entry.
 *
 * <p>Each statement reads a snapshot with the staged changes applied to it. A change is a function,
 * so after a conflict it is applied again to the newer snapshot. Once its statement has finished,
 * it must resolve its names to the same objects and columns. Only the last statement of an implicit
 * transaction can resolve them anew, which orders it after the other commit. Not thread-safe.
 */
public final class SqlTransaction {

  /** A view this many log entries old is renewed before the commit, well within deduplication. */
  private static final int MAX_VIEW_AGE = 1000;

  private static final int MAX_FILES_PER_LOG_ENTRY = 5000;
  private static final Duration COMMIT_TICKET_TIMEOUT = Duration.ofMinutes(1);

  /**
   * How long a client can delay the Sync after a single statement, before its version is dated
   * again.
   */
  private static final Duration MAX_UNDATED_AGE = Duration.ofMillis(250);

  /**
   * A change, and the objects that it resolved.
   *
   * @param usedTableIds the tables whose earlier writes the change must see
   * @param isFileWrite whether the change adds a write to {@link FileWrites}
   * @param toleratesCreation whether the statement creates an empty object with IF NOT EXISTS
   * @param controlsJob whether the statement creates, executes, cancels or drops a job
   */
  private record StagedChange(
      Consumer<MetadataTransaction> action,
      Set<Binding> bindings,
      Set<String> usedTableIds,
      boolean isFileWrite,
      boolean toleratesCreation,
      boolean controlsJob) {
    void checkBindings(Set<Binding> current) {
      Set<Binding> changed =
          toleratesCreation
              ? Sets.filter(bindings, binding -> current.stream().anyMatch(binding::contradicts))
              : Sets.symmetricDifference(current, bindings);
      if (!changed.isEmpty()) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: another transaction changed what \"%s\" refers to"
                .formatted(changed.iterator().next().key().replace('\0', '.')));
      }
    }
  }

  /** The position to which {@link #rollBackTo} returns. */
  public record Mark(int changeCount, int writeCount, int jobCount, boolean hasForeignCommit) {}

  private final MetadataLog log;
  private final SnapshotPins pins;
  private final BlobStore blobStore;
  private final TableStore tableStore;
  private final WarehouseLease warehouseLease;

  private final CommitQueue commitQueue;
  private final Instant startTime;
  private final @Nullable Role user;
  private final TransactionReads reads;
  private final FileWrites fileWrites;
  private final CommitDates commitDates;
  private final List<StagedChange> changes = new ArrayList<>();

  /** By the index of their change, which can prepare more files whenever it is applied again. */
  private final ListMultimap<Integer, String> preparedFiles = ArrayListMultimap.create();

  /** By the index of their change. */
  private final ListMultimap<Integer, Runnable> rollbackActions = ArrayListMultimap.create();

  private final List<String> writeIds = new ArrayList<>();
  private final List<TransactionJob> jobs = new ArrayList<>();
  private Consumer<MetadataView> sessionCheck = _ -> {};
  private Consumer<MetadataTransaction> commitExtension = _ -> {};
  private @Nullable ForeignCommit foreignCommit;
  private @Nullable FixedSnapshot fixedSnapshot;
  private @Nullable MetadataTransaction view;
  private SnapshotPins.@Nullable Pin statementPin;
  private boolean isExplicit;
  private boolean isRepeatableRead;
  private boolean mayBeCommitted;
  private long lastChangeNanos;

  /** Null while a statement other than a query is only described. */
  private @Nullable Statement currentStatement;

  /** The target of the current statement, if that is a row change. */
  private @Nullable String changedTableId;

  /** The relations that the change that is being applied has resolved. */
  private final Set<String> resolvedIds = new HashSet<>();

  /** How many of the changes belong to finished statements. */
  private int boundChangeCount;

  /** The index of the change to which newly prepared files belong; null for the next change. */
  private @Nullable Integer preparingChangeIndex;

  private boolean isReapplying;

  /** Whether {@code view} is not the result of exactly the staged changes. */
  private boolean isViewStale;

  /** {@code user} is the role that logged in; null for a job, whose role cannot be dropped. */
  public SqlTransaction(TransactionServices context, Instant startTime, @Nullable Role user) {
    this.user = user;
    log = context.log();
    pins = context.pins();
    blobStore = context.blobStore();
    tableStore = context.tableStore();
    warehouseLease = context.warehouseLease();
    reads = new TransactionReads(context.tableStore());
    fileWrites = new FileWrites(this, context.tableStore());
    commitDates = new CommitDates(this, context.tableStore());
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

  /** Makes {@code check} a precondition of every statement and of the commit. */
  public void setSessionCheck(Consumer<MetadataView> check) {
    sessionCheck = check;
  }

  /** Lets {@code extension} add writes to each attempt of the commit. */
  public void setCommitExtension(Consumer<MetadataTransaction> extension) {
    commitExtension = extension;
  }

  /** Returns whether a statement has read the metadata. */
  public boolean hasSnapshot() {
    return view != null;
  }

  /** Returns whether the transaction delays a compaction or the deletion of files. */
  public boolean holdsResources() {
    return !writeIds.isEmpty() || fixedSnapshot != null || foreignCommit != null;
  }

  public boolean ownsWrite(String writeId) {
    return writeIds.contains(writeId);
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /** Returns whether every staged change creates, executes, cancels or drops a job. */
  public boolean hasOnlyJobChanges() {
    return changes.stream().allMatch(StagedChange::controlsJob);
  }

  /**
   * Returns the pin of the next statement, which the caller closes after that statement's result.
   * Except for a query, whose result can still be open, a commit closes it earlier.
   */
  public SnapshotPins.Pin acquireStatementPin() {
    statementPin = pins.acquirePin(user, /* isRepeatableRead= */ false);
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
    if (foreignCommit != null) {
      throw createForeignWriteError();
    }
    reads.finishStatement(
        currentStatement != null && accessesRows(currentStatement), changedTableId);
    changedTableId = null;
    if (isRepeatableRead && fixedSnapshot == null && !(statement instanceof Statement.WaitForJob)) {
      SnapshotPins.Pin pin = pins.acquirePin(user, /* isRepeatableRead= */ true);
      fixedSnapshot = new FixedSnapshot(pin, pin.getSnapshot());
    }
    bindChanges();
    // The execution of a query can reuse the plan of its description.
    currentStatement = isExecution || statement instanceof Statement.Query ? statement : null;
    return refreshView();
  }

  /** Returns whether {@code statement} writes a table with tasks. */
  public static boolean isTableWrite(Statement statement) {
    return statement instanceof Statement.CreateTableAs
        || statement instanceof Statement.Insert
        || statement instanceof Statement.ChangeRows
        || (statement instanceof Statement.CopyFrom copy && !copy.isStdin());
  }

  private static boolean accessesRows(Statement statement) {
    return isTableWrite(statement)
        || statement instanceof Statement.Query
        || statement instanceof Statement.CopyTo
        || statement instanceof Statement.Explain;
  }

  /** Makes it a conflict if a change that is staged now resolves a name differently later. */
  public void bindChanges() {
    boundChangeCount = changes.size();
  }

  /** Returns a later view for the current statement. The caller holds a snapshot pin. */
  public MetadataTransaction refreshView() {
    MetadataSnapshot latest = log.getLocalSnapshot();
    MetadataSnapshot snapshot = fixedSnapshot == null ? latest : fixedSnapshot.combineWith(latest);
    MetadataTransaction rebased =
        view == null || isViewStale || changes.isEmpty()
            ? null
            : view.tryRebase(snapshot).orElse(null);
    if (rebased == null) {
      return applyChanges(snapshot, new Cancellation());
    }
    openView(rebased);
    view = rebased;
    return rebased;
  }

  /** Returns the latest view of the current statement. */
  public MetadataTransaction getView() {
    return requireNonNull(view);
  }

  /** Every relation that a statement resolves, in any of its views, passes this listener. */
  private void openView(MetadataTransaction next) {
    next.setResolutionListener(object -> {
      if (object instanceof Relation relation) {
        resolvedIds.add(relation.id());
        if (!isReapplying && currentStatement != null) {
          reads.addRead(relation, next.getSnapshot());
        }
      }
    });
    next.setVersionCheck((object, metadataLocation) -> {
      if (fixedSnapshot != null && object instanceof Relation table) {
        fixedSnapshot.checkVersionReadable(table, metadataLocation, next.getSnapshot(), tableStore);
      }
    });
    if (user != null) {
      user.checkNotDropped(next);
    }
    sessionCheck.accept(next);
  }

  private MetadataTransaction applyChanges(MetadataSnapshot snapshot, Cancellation cancellation) {
    MetadataTransaction next = new MetadataTransaction(snapshot);
    openView(next);
    isViewStale = true;
    isReapplying = true;
    fileWrites.clearPendingWrites();
    try {
      for (int i = 0; i < changes.size(); i++) {
        cancellation.throwIfCancelled();
        preparingChangeIndex = i;
        reapplyChange(next, i);
      }
      fileWrites.flushAllTables(next);
    } catch (QueryException e) {
      if (isExplicit
          && e.getSqlState().getCode().startsWith("42")
          && e.getSqlState() != SqlState.INSUFFICIENT_PRIVILEGE) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent change: " + e.getMessage(),
            e);
      }
      throw e;
    } finally {
      isReapplying = false;
      preparingChangeIndex = null;
    }
    view = next;
    isViewStale = false;
    return next;
  }

  private void reapplyChange(MetadataTransaction next, int index) {
    StagedChange change = changes.get(index);
    change.usedTableIds().forEach(tableId -> fileWrites.flushTable(next, tableId));
    if (index < boundChangeCount) {
      change.checkBindings(next.applyChange(change.action()));
      return;
    }
    // The client has no result yet, so the statement can be ordered after the other commit.
    if (!change.isFileWrite()) {
      fileWrites.flushAllTables(next);
    }
    changes.set(index, applyNewChange(next, change.action()));
  }

  /** Applies {@code action} as a change of the current statement. */
  private StagedChange applyNewChange(
      MetadataTransaction target, Consumer<MetadataTransaction> action) {
    resolvedIds.clear();
    Set<Binding> bindings = target.applyChange(action);
    Optional<String> writtenTableId = fileWrites.findPendingTableId(getPreparingChangeIndex());
    writtenTableId.ifPresent(resolvedIds::remove);
    return new StagedChange(
        action,
        bindings,
        Set.copyOf(resolvedIds),
        writtenTableId.isPresent(),
        switch (currentStatement) {
          case Statement.CreateTable create -> create.ifNotExists();
          case Statement.CreateSchema create -> create.ifNotExists();
          case null, default -> false;
        },
        switch (currentStatement) {
          case Statement.CreateJob _,
              Statement.ExecuteJob _,
              Statement.AlterJob _,
              Statement.PauseJob _,
              Statement.ResumeJob _,
              Statement.CancelJob _ ->
              true;
          case Statement.Drop drop -> drop.kind() == Statement.ObjectKind.JOB;
          case null, default -> false;
        });
  }

  /** Applies {@code change} to the latest view and stages it. After a failure, roll back. */
  public void stageChange(Consumer<MetadataTransaction> change) {
    checkState(!isViewStale, "the view must be refreshed after a failure or a rollback");
    isViewStale = true;
    StagedChange staged = applyNewChange(getView(), change);
    fileWrites.flushAllTables(getView());
    changes.add(staged);
    lastChangeNanos = System.nanoTime();
    isViewStale = false;
  }

  /** Runs {@code action} if the last staged change is discarded, or its commit may have failed. */
  public void addRollbackAction(Runnable action) {
    rollbackActions.put(changes.size() - 1, action);
  }

  /** Makes {@code check} a precondition of the commit. What it resolves may change until then. */
  public void stageCheck(Consumer<MetadataTransaction> check) {
    stageChange(next -> {
      var _ = next.applyChange(check);
    });
  }

  /**
   * Precedes a change that discards data of the tables that {@code tableLister} resolves, so that
   * it cannot discard a row that an earlier statement, which may have copied the table, did not
   * see.
   */
  public void stageDiscardCheck(Function<MetadataTransaction, List<Relation>> tableLister) {
    BiConsumer<MetadataSnapshot, Relation> check = reads.buildDiscardCheck(fixedSnapshot != null);
    stageChange(
        next -> tableLister.apply(next).forEach(table -> check.accept(next.getSnapshot(), table)));
  }

  /** Stages the check for the relation that has the name of {@code table}. */
  public void stageDiscardCheck(Relation table) {
    stageDiscardCheck(
        next -> Relations.findRelation(next, table.schemaName(), table.name()).stream().toList());
  }

  public FileWrites getFileWrites() {
    return fileWrites;
  }

  public TransactionReads getReads() {
    return reads;
  }

  /** Registers metadata files that a rollback deletes. */
  void addPreparedFiles(List<String> files) {
    preparedFiles.putAll(getPreparingChangeIndex(), files);
  }

  /** Returns the index of the change that is being applied again, or else of the next change. */
  public int getPreparingChangeIndex() {
    return preparingChangeIndex == null ? changes.size() : preparingChangeIndex;
  }

  /** Runs {@code action} for the change at {@code changeIndex}, and returns its prepared files. */
  List<String> prepareFilesOf(int changeIndex, Runnable action) {
    Integer previousIndex = preparingChangeIndex;
    List<String> files = preparedFiles.get(changeIndex);
    int previousCount = files.size();
    preparingChangeIndex = changeIndex;
    try {
      action.run();
    } finally {
      preparingChangeIndex = previousIndex;
    }
    return List.copyOf(files.subList(previousCount, files.size()));
  }

  /** Returns {@code garbage} of {@code table} as entries of bounded size, for a change to add. */
  public List<Garbage> prepareGarbage(Garbage garbage, Relation table) {
    List<Garbage> entries = garbage.storeLongLists(blobStore, table.directory() + "/metadata");
    addPreparedFiles(Garbage.listStoredLocations(entries));
    return entries;
  }

  /** Logs a write's intent now, and aborts the write unless this transaction commits. */
  public void beginWrite(String writeId, WriteIntent intent) {
    writeIds.add(writeId);
    MetadataTransaction entry = new MetadataTransaction(log.getLocalSnapshot());
    intent.addTo(entry, writeId);
    checkState(log.commit(entry), "the unconditional intent of write %s had a conflict", writeId);
  }

  /**
   * Suspends compaction of the table that {@code intent} rewrites until this transaction ends, and
   * returns a view of a later snapshot, whose files no compaction replaces.
   */
  public MetadataTransaction suspendCompaction(String writeId, WriteIntent intent) {
    changedTableId = intent.rewrittenTableId();
    beginWrite(writeId, intent);
    if (fixedSnapshot != null && changedTableId != null) {
      fixedSnapshot =
          fixedSnapshot.skipCompactions(changedTableId, log.getLocalSnapshot(), tableStore);
    }
    MetadataTransaction later = refreshView();
    stageChange(next -> next.remove(WriteIntent.KEYSPACE, writeId));
    return later;
  }

  /** Finishes {@code job} with this transaction, which cannot commit if the job is cancelled. */
  public void addJob(TransactionJob job) {
    jobs.add(job);
  }

  /**
   * Runs {@code write}, which then is the only change that this transaction can commit: no commit
   * is atomic across two systems, and no later statement would see the write.
   */
  public void stageForeignWrite(Supplier<ForeignCommit> write) {
    if (hasChanges()) {
      throw createForeignWriteError();
    }
    foreignCommit = write.get();
  }

  private static QueryException createForeignWriteError() {
    return new QueryException(
        SqlState.ACTIVE_SQL_TRANSACTION,
        "an INSERT into another catalog must be the only write and the last statement of its transaction");
  }

  private Optional<ForeignCommit> takeForeignCommit() {
    Optional<ForeignCommit> taken = Optional.ofNullable(foreignCommit);
    foreignCommit = null;
    return taken;
  }

  /** Commits the staged changes. After a failure, roll back. */
  public void commit() {
    commit(new Cancellation());
  }

  /**
   * Like {@link #commit()}. {@code cancellation} can end it while it waits for other commits or
   * prepares another attempt.
   */
  public void commit(Cancellation cancellation) {
    jobs.forEach(TransactionJob::startCommit);
    takeForeignCommit().ifPresent(ForeignCommit::commitWrite);
    if (hasChanges()) {
      try (SnapshotPins.Pin _ = pins.acquirePin()) {
        if (isExplicit || fixedSnapshot != null) {
          bindChanges();
        }
        // The versions of a single statement that commits at once already have that time.
        UnaryOperator<MetadataTransaction> dating =
            boundChangeCount > 0 || System.nanoTime() - lastChangeNanos > MAX_UNDATED_AGE.toNanos()
                ? commitDates::applyTo
                : UnaryOperator.identity();
        Supplier<MetadataTransaction> nextAttempt =
            () -> extendAttempt(dating.apply(applyChanges(log.readSnapshot(), cancellation)));
        boolean needsNewView =
            isViewStale
                || fixedSnapshot != null
                || log.getLocalSnapshot().getIndex() - getView().getSnapshot().getIndex()
                    > MAX_VIEW_AGE;
        commitAttempt(
            needsNewView ? nextAttempt.get() : extendAttempt(dating.apply(getView())),
            nextAttempt,
            cancellation);
      }
      // On a full warehouse, the confirmation waits for the deletions that these pins would block.
      releaseSnapshot();
      if (statementPin != null && !(currentStatement instanceof Statement.Query)) {
        statementPin.close();
      }
      warehouseLease.confirmCommit(log.getLocalSnapshot().getIndex());
      startCleanup(
          List.of(),
          Stream.concat(
                  fileWrites.listSupersededFiles().stream(),
                  commitDates.listSupersededFiles().stream())
              .toList());
    }
    releaseSnapshot();
    jobs.forEach(job -> job.finish(null));
  }

  private MetadataTransaction extendAttempt(MetadataTransaction attempt) {
    commitExtension.accept(attempt);
    return attempt;
  }

  /**
   * Afterwards, a rollback deletes the prepared files only if the commit is known to have failed.
   */
  private void commitAttempt(
      MetadataTransaction attempt,
      Supplier<MetadataTransaction> nextAttempt,
      Cancellation cancellation) {
    mayBeCommitted = true;
    try {
      commitQueue.commitInOrder(attempt, nextAttempt, cancellation);
    } catch (QueryException e) {
      mayBeCommitted = e.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
      throw e;
    } finally {
      if (mayBeCommitted) {
        preparedFiles.clear();
      }
    }
  }

  /** Returns false if no commit was attempted, or if it is known to have failed. */
  public boolean mayBeCommitted() {
    return mayBeCommitted;
  }

  /** Discards the changes. Safe after a commit of unknown outcome: an abort needs the intent. */
  public void rollBack(QueryException reason) {
    rollBackTo(new Mark(0, 0, 0, false), reason);
    releaseSnapshot();
  }

  private void releaseSnapshot() {
    if (fixedSnapshot != null) {
      fixedSnapshot.close();
    }
  }

  /** Requires that no statement is staging changes. */
  public Mark createMark() {
    return new Mark(changes.size(), writeIds.size(), jobs.size(), foreignCommit != null);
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
    removeTail(jobs, mark.jobCount()).forEach(job -> job.finish(reason));
    if (!mark.hasForeignCommit()) {
      takeForeignCommit().ifPresent(ForeignCommit::abortWrite);
    }
    changes.subList(mark.changeCount(), changes.size()).clear();
    bindChanges();
    isViewStale = true;
    List<String> abortedIds = removeTail(writeIds, mark.writeCount());
    List<String> unusedFiles =
        drainElements(
            Multimaps.filterKeys(preparedFiles, index -> index >= mark.changeCount()).values());
    startCleanup(abortedIds, unusedFiles);
    drainElements(
            Multimaps.filterKeys(rollbackActions, index -> index >= mark.changeCount()).values())
        .forEach(Runnable::run);
  }

  private void startCleanup(List<String> abortedIds, List<String> unusedFiles) {
    List<Consumer<MetadataTransaction>> updates = new ArrayList<>();
    for (List<String> ids : Lists.partition(abortedIds, MAX_FILES_PER_LOG_ENTRY)) {
      updates.add(entry -> ids.forEach(writeId -> WriteIntent.abortWrite(entry, writeId)));
    }
    for (List<String> files : Lists.partition(unusedFiles, MAX_FILES_PER_LOG_ENTRY)) {
      updates.add(entry -> Garbage.addFiles(entry, files));
    }
    BackgroundUpdates.startUpdates(log, updates);
  }
}

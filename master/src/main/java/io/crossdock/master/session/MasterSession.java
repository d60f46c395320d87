package io.crossdock.master.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crossdock.master.result.ClientHandle;
import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.MaterializedResult;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.StatementExecutor;
import io.crossdock.master.statement.StatementHandlers;
import io.crossdock.master.statement.WriteRunner;
import io.crossdock.master.statement.dml.InsertBuffer;
import io.crossdock.master.statement.dml.WritePlan;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.system.SessionDirectory;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.metastore.catalog.Role;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.settings.SessionSettings;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.Expression;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.AnalysisCache;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A session's settings and transaction state, with PostgreSQL's rules for both. */
final class MasterSession implements Session {
  private static final Logger LOGGER = LoggerFactory.getLogger(MasterSession.class);
  private static final List<ResultColumn> SHOW_ALL_COLUMNS =
      List.of(new ResultColumn("name", DataType.TEXT), new ResultColumn("setting", DataType.TEXT));

  private static final int MAX_SAVEPOINT_COUNT = 10_000;

  /** The state that ROLLBACK TO SAVEPOINT restores. */
  private record Savepoint(
      long id,
      String name,
      SqlTransaction.Mark mark,
      SessionSettings settings,
      SessionSettings settingsAfterCommit,
      Set<OpenResult> openResults,
      long cursorCount) {}

  /** A row change, the result that its client has, and the state that precedes it. */
  private record Rewrite(
      ParsedStatement parsed,
      List<Expression.Literal> parameters,
      String commandTag,
      SqlTransaction.Mark mark) {}

  /** The open implicit or explicit transaction. */
  private final class OpenTransaction {
    final SqlTransaction changes = new SqlTransaction(services.context(), Instant.now(), user);
    final StatementExecutor executor =
        new StatementExecutor(services, changes, copyChannel, analysisCache);
    final WriteRunner writes = executor.getWriteRunner();
    final List<Savepoint> savepoints = new ArrayList<>();
    final Cursors cursors = new Cursors();
    final long startIndex = services.context().log().getLocalSnapshot().getIndex();
    final SessionSettings settingsAfterRollback = settings;
    SessionSettings settingsAfterCommit = settings;

    /** The last statement, if it is a row change in an implicit READ COMMITTED transaction. */
    @Nullable Rewrite lastRewrite;

    OpenTransaction() {
      changes.setSessionCheck(temporaryTables::checkSchemaRegistered);
    }
  }

  private final StatementServices services;
  private final GroupCommitter groupCommitter;
  private final AnalysisCache analysisCache = new AnalysisCache();
  private final Role user;
  private final TemporaryTables temporaryTables;
  private final StatementAudit audit;
  private final Consumer<Session> closeListener;
  private final SessionSettings initialSettings;
  private final List<String> notices = new ArrayList<>();
  private final Set<OpenResult> openResults = ConcurrentHashMap.newKeySet();
  private SessionSettings settings;
  private @Nullable OpenTransaction transaction;
  private boolean isFailed;
  private boolean isPipelined;
  private long createdSavepointCount;
  private long startedStatementCount;

  /**
   * Why the failed transaction block could not write acknowledged rows. A driver can have ignored
   * the first report, if that was the reply to a statement of its own.
   */
  private @Nullable QueryException deferredError;

  /** Whether the last call of {@link #prepare} has read from a quorum, and no execution since. */
  private boolean hasUnusedQuorumRead;

  private @Nullable CopyChannel copyChannel;
  private SessionDirectory.@Nullable Entry directoryEntry;
  private volatile @Nullable Cancellation currentCancellation;

  MasterSession(
      StatementServices services,
      GroupCommitter groupCommitter,
      Role user,
      SessionSettings settings,
      Consumer<Session> closeListener) {
    this.closeListener = closeListener;
    this.services = services;
    this.groupCommitter = groupCommitter;
    this.user = user;
    temporaryTables = new TemporaryTables(services);
    audit = new StatementAudit(services.history(), user.name(), "");
    this.settings = settings;
    initialSettings = settings;
  }

  @Override
  public List<ParsedStatement> parse(String sql) {
    return runOrFail(() -> runCancellable(() -> SqlParser.parseStatements(sql)));
  }

  @Override
  public PreparedStatement prepare(
      ParsedStatement parsed, List<@Nullable DataType> parameterTypes) {
    hasUnusedQuorumRead = false;
    return runOrFail(() -> {
      checkNotFailed(parsed.statement());
      List<DataType> types =
          IntStream.range(0, Math.max(parsed.parameterCount(), parameterTypes.size()))
              .mapToObj(i ->
                  Objects.requireNonNullElse(
                      i < parameterTypes.size() ? parameterTypes.get(i) : null, DataType.UNKNOWN))
              .toList();
      return switch (parsed.statement()) {
        case Statement.ShowVariable show ->
            new PreparedStatement(parsed, types, getShowColumns(show));
        case Statement.Query _, Statement.Explain _ -> describeStatement(parsed, types);
        case Statement.DeclareCursor declare ->
            new PreparedStatement(
                parsed,
                describeStatement(getCursorQuery(parsed, declare), types).parameterTypes(),
                null);
        case Statement.Fetch fetch when !fetch.isMove() ->
            new PreparedStatement(parsed, types, getCursorColumns(fetch.cursorName()));
        case Statement.Insert _,
            Statement.InsertForeign _,
            Statement.CreateTableAs _,
            Statement.ChangeRows _
            when !types.isEmpty() ->
            describeStatement(parsed, types);
        default -> new PreparedStatement(parsed, types, null);
      };
    });
  }

  private static ParsedStatement getCursorQuery(
      ParsedStatement parsed, Statement.DeclareCursor declare) {
    return new ParsedStatement(parsed.sql(), declare.query(), parsed.parameterCount());
  }

  @Override
  public List<ResultColumn> getCursorColumns(String name) {
    return getTransaction().cursors.getColumns(name);
  }

  private PreparedStatement describeStatement(ParsedStatement parsed, List<DataType> types) {
    try (SnapshotPins.Pin _ = services.context().pins().acquirePin()) {
      return runCancellable(() ->
          audit.auditStatement(
              parsed,
              false,
              createdSavepointCount,
              () ->
                  repeatAfterReplay(
                      () -> {},
                      () ->
                          getTransaction()
                              .executor
                              .describe(parsed, types, createScope(parsed.statement(), false)))));
    }
  }

  /** Runs {@code planning} again, after {@code preparation}, if it has lacked a staged file. */
  private <T> T repeatAfterReplay(Runnable preparation, Supplier<T> planning) {
    try {
      return planning.get();
    } catch (QueryException e) {
      if (settings.isRepeatableRead()
          || !ReplayWait.tryWaitForFiles(
              e, services.context().log(), requireNonNull(currentCancellation))) {
        throw e;
      }
      preparation.run();
      return planning.get();
    }
  }

  @Override
  public StatementResult execute(
      PreparedStatement prepared, List<Expression.Literal> parameterValues) {
    return runOrFail(() -> executeStatement(prepared.statement(), parameterValues));
  }

  @Override
  public StatementResult execute(ParsedStatement parsed) {
    return runOrFail(() -> executeStatement(parsed, List.of()));
  }

  private StatementResult executeStatement(
      ParsedStatement parsed, List<Expression.Literal> parameters) {
    startedStatementCount++;
    if (directoryEntry != null) {
      directoryEntry.startStatement(getPublicText(parsed));
    }
    checkNotFailed(parsed.statement());
    if (parsed.parameterCount() > parameters.size()) {
      throw new QueryException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parsed.parameterCount());
    }
    if (transaction != null) {
      transaction.lastRewrite = null;
    }
    if (WriteRunner.isSmallInsert(parsed) && (parsed.parameterCount() > 0 || transaction == null)) {
      StatementResult result =
          audit.<@Nullable StatementResult>auditStatement(
              parsed, true, createdSavepointCount, () -> tryBufferInsert(parsed, parameters));
      if (result != null) {
        return result;
      }
    }
    if (!isRollback(parsed.statement()) && !(parsed.statement() instanceof Statement.Commit)) {
      flushInserts();
    }
    return switch (parsed.statement()) {
      case Statement.Begin begin -> {
        if (getTransaction().changes.isExplicit()) {
          notices.add("there is already a transaction in progress");
        }
        getTransaction().changes.markExplicit();
        begin.modes().forEach(this::setVariable);
        yield MaterializedResult.ofCommand("BEGIN");
      }
      case Statement.Commit _ -> {
        QueryException error = deferredError;
        StatementResult result = endTransactionBlock(!isFailed);
        if (error != null) {
          throw error;
        }
        yield result;
      }
      case Statement.Rollback _ -> endTransactionBlock(false);
      case Statement.Savepoint savepoint -> {
        createSavepoint(savepoint.name());
        yield MaterializedResult.ofCommand("SAVEPOINT");
      }
      case Statement.ReleaseSavepoint release -> {
        releaseSavepointsAfter(release.name(), "RELEASE SAVEPOINT");
        getTransaction().savepoints.removeLast();
        yield MaterializedResult.ofCommand("RELEASE");
      }
      case Statement.RollbackToSavepoint rollback -> {
        if (deferredError != null) {
          throw deferredError;
        }
        releaseSavepointsAfter(rollback.name(), "ROLLBACK TO SAVEPOINT");
        rollBackToLastSavepoint(
            new QueryException(
                SqlState.QUERY_CANCELED, "the transaction was rolled back to a savepoint"));
        isFailed = false;
        yield MaterializedResult.ofCommand("ROLLBACK");
      }
      case Statement.DeclareCursor declare -> {
        checkInTransactionBlock("DECLARE CURSOR");
        getTransaction()
            .cursors
            .declareCursor(
                declare.name(), () -> startStatement(getCursorQuery(parsed, declare), parameters));
        yield MaterializedResult.ofCommand("DECLARE CURSOR");
      }
      case Statement.Fetch fetch -> getTransaction().cursors.fetchRows(fetch);
      case Statement.CloseCursor close -> {
        if (close.name() == null) {
          getTransaction().cursors.closeCursorsFrom(0);
          yield MaterializedResult.ofCommand("CLOSE CURSOR ALL");
        }
        getTransaction().cursors.closeCursor(close.name());
        yield MaterializedResult.ofCommand("CLOSE CURSOR");
      }
      // The frontend keeps the prepared statements, including those of Parse messages.
      case Statement.Prepare _ -> MaterializedResult.ofCommand("PREPARE");
      case Statement.SkippedCommand command -> {
        command
            .checkedQueries()
            .forEach(query ->
                describeStatement(
                    new ParsedStatement(query.sql(), new Statement.Query(query), 0), List.of()));
        notices.add("%s has no effect: %s".formatted(command.commandTag(), command.reason()));
        yield MaterializedResult.ofCommand(command.commandTag());
      }
      case Statement.UnlistenAll _ -> MaterializedResult.ofCommand("UNLISTEN");
      case Statement.SetVariable set -> {
        Optional<String> previousRoleName = settings.findRoleName();
        boolean isRoleLocal =
            !previousRoleName.equals(getTransaction().settingsAfterCommit.findRoleName());
        setVariable(set);
        if (set.name().equals("all")) {
          // As in PostgreSQL, RESET ALL keeps the role.
          previousRoleName.ifPresent(
              name -> setVariable(new Statement.SetVariable("role", name, isRoleLocal)));
        } else if (set.name().equals("role")) {
          services.context().log().readSnapshot();
          var _ =
              audit.auditStatement(
                  parsed, true, createdSavepointCount, () -> resolveRoleName(settings));
        }
        yield MaterializedResult.ofCommand(set.value() == null ? "RESET" : "SET");
      }
      case Statement.SetTransaction set -> {
        set.modes().forEach(this::setVariable);
        yield MaterializedResult.ofCommand("SET");
      }
      case Statement.DiscardAll _ -> {
        discardTemporaryTables();
        setVariable(new Statement.SetVariable("all", null, false));
        yield MaterializedResult.ofCommand("DISCARD ALL");
      }
      case Statement.ShowVariable show ->
          MaterializedResult.ofRows(getShowColumns(show), getShowRows(show), "SHOW");
      case Statement.Deallocate deallocate ->
          MaterializedResult.ofCommand(deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      case Statement.ChangeRows _ -> executeRewrite(parsed, parameters);
      default -> startStatement(parsed, parameters);
    };
  }

  /** A definition can contain credentials, so only its first word is shown. */
  private static String getPublicText(ParsedStatement parsed) {
    Statement statement =
        parsed.statement() instanceof Statement.Explain explain
            ? explain.statement()
            : parsed.statement();
    return StatementHandlers.isReadOnly(statement)
            || SqlTransaction.isTableWrite(statement)
            || statement instanceof Statement.InsertForeign
        ? parsed.sql()
        : parsed.sql().split("\\W", 2)[0];
  }

  private StatementResult executeRewrite(
      ParsedStatement parsed, List<Expression.Literal> parameters) {
    OpenTransaction open = getTransaction();
    SqlTransaction.Mark mark = open.changes.createMark();
    StatementResult result = startStatement(parsed, parameters);
    if (!open.changes.isExplicit() && !settings.isRepeatableRead()) {
      open.lastRewrite = new Rewrite(parsed, parameters, result.getCommandTag(), mark);
    }
    return result;
  }

  private void discardTemporaryTables() {
    if (getTransaction().changes.isExplicit() || getTransaction().changes.hasChanges()) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
    }
    if (temporaryTables.hasSchema()) {
      temporaryTables.dropTables();
    }
  }

  private void checkInTransactionBlock(String command) {
    if (getTransactionStatus() == TransactionStatus.IDLE) {
      throw new QueryException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  private void createSavepoint(String name) {
    checkInTransactionBlock("SAVEPOINT");
    OpenTransaction open = getTransaction();
    if (open.savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d savepoints".formatted(MAX_SAVEPOINT_COUNT));
    }
    open.savepoints.add(
        new Savepoint(
            ++createdSavepointCount,
            name,
            open.changes.createMark(),
            settings,
            open.settingsAfterCommit,
            Set.copyOf(openResults),
            open.cursors.getDeclaredCount()));
  }

  @Override
  public long getLastSavepointId() {
    return transaction == null || transaction.savepoints.isEmpty()
        ? 0
        : transaction.savepoints.getLast().id();
  }

  /** Makes the newest savepoint called {@code name} the last one. */
  private void releaseSavepointsAfter(String name, String command) {
    checkInTransactionBlock(command);
    List<Savepoint> savepoints = getTransaction().savepoints;
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        savepoints.subList(index + 1, savepoints.size()).clear();
        return;
      }
    }
    throw new QueryException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION,
        "savepoint \"%s\" does not exist".formatted(name));
  }

  private void rollBackToLastSavepoint(QueryException reason) {
    OpenTransaction open = getTransaction();
    Savepoint savepoint = open.savepoints.getLast();
    Sets.difference(openResults, savepoint.openResults()).forEach(result -> result.abort(reason));
    open.cursors.closeCursorsFrom(savepoint.cursorCount());
    open.writes.discardInserts();
    open.changes.rollBackTo(savepoint.mark(), reason);
    audit.finishStatements(savepoint.id(), reason.getSqlState());
    settings = savepoint.settings();
    open.settingsAfterCommit = savepoint.settingsAfterCommit();
  }

  private @Nullable StatementResult tryBufferInsert(
      ParsedStatement parsed, List<Expression.Literal> parameters) {
    WriteRunner writes = getTransaction().writes;
    if (settings.isReadOnly()) {
      return null;
    } else if (writes.isInsertBufferFull()) {
      flushInserts();
    }
    InsertBuffer buffer = writes.getInsertBuffer();
    try (OpenResult result = new OpenResult()) {
      // A repetition needs no quorum read: the flush checks the table and the privilege after one.
      StatementScope scope =
          buffer != null && buffer.getFirstStatement().sql().equals(parsed.sql())
              ? createLocalScope(parsed.statement(), true)
              : createScope(parsed.statement(), true);
      return CancellationCheck.runCancellable(
          result.cancellation::throwIfCancelled,
          () -> writes.tryBufferInsert(parsed, parameters, scope, result.cancellation));
    }
  }

  private void flushInserts() {
    InsertBuffer buffer = transaction == null ? null : transaction.writes.getInsertBuffer();
    if (buffer != null) {
      // After a failure, the rollback aborts the result, which cancels its job.
      OpenResult result = new OpenResult();
      OpenTransaction open = getTransaction();
      try {
        ParsedStatement insert = buffer.getFirstStatement();
        audit.auditStatement(
            insert,
            true,
            createdSavepointCount,
            () -> {
              open.writes.flushInserts(createScope(insert.statement(), true), result.cancellation);
              return true;
            });
      } catch (RuntimeException e) {
        open.savepoints.clear();
        deferredError = open.changes.isExplicit() ? QueryException.from(e) : null;
        throw e;
      }
      result.close();
    }
  }

  private StatementResult startStatement(
      ParsedStatement parsed, List<Expression.Literal> parameters) {
    return audit.auditStatement(
        parsed, true, createdSavepointCount, () -> startExecution(parsed, parameters));
  }

  private StatementResult startExecution(
      ParsedStatement parsed, List<Expression.Literal> parameters) {
    boolean isWait = parsed.statement() instanceof Statement.WaitForJob;
    if (isWait && getTransaction().changes.hasChanges()) {
      if (getTransaction().changes.isExplicit()) {
        throw new QueryException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "WAIT FOR JOB cannot follow a write in a transaction block; commit first");
      } else if (!getTransaction().changes.hasOnlyJobChanges()) {
        throw new QueryException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "WAIT FOR JOB cannot follow a write other than a job statement in one query or pipeline; send the write separately, or add COMMIT after it");
      }
      commitTransaction();
    }
    OpenTransaction open = getTransaction();
    if (settings.isReadOnly() && !StatementHandlers.isReadOnly(parsed.statement())) {
      throw new QueryException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute a write in a read-only transaction");
    }
    OpenResult result = new OpenResult();
    if (isWait
        || parsed.statement() instanceof Statement.RefreshView
        || parsed.statement() instanceof Statement.ClusterCommand) {
      // A wait reads no file, and must not hold back the deletion of files for hours.
      result.pin.close();
    }
    Supplier<StatementResult> execution =
        () ->
            CancellationCheck.runCancellable(
                result.cancellation::throwIfCancelled,
                () ->
                    open.executor.execute(
                        parsed,
                        parameters,
                        createScope(parsed.statement(), true),
                        result.cancellation));
    try {
      result.delegate =
          parsed.statement() instanceof Statement.Query
              ? repeatAfterReplay(result::renewSnapshot, execution)
              : execution.get();
    } catch (QueryException e) {
      throw result.findSnapshotLoss(e).orElse(e);
    }
    if (parsed.statement() instanceof Statement.Query && !settings.isRepeatableRead()) {
      result.restart = execution;
    }
    if (result.getColumns() == null) {
      result.close();
    }
    return result;
  }

  private StatementScope createScope(Statement statement, boolean isExecution) {
    if (!(isExecution && isPipelined && hasUnusedQuorumRead)) {
      services.context().log().readSnapshot();
    }
    return createLocalScope(statement, isExecution);
  }

  private StatementScope createLocalScope(Statement statement, boolean isExecution) {
    hasUnusedQuorumRead = !isExecution;
    SqlTransaction changes = getTransaction().changes;
    if (!changes.hasSnapshot()) {
      changes.setRepeatableRead(settings.isRepeatableRead());
    }
    changes.startStatement(statement, isExecution);
    String roleName = resolveRoleName(settings);
    if (isExecution) {
      temporaryTables.prepareSchema(statement, changes, roleName);
    }
    StatementScope scope =
        new StatementScope(
            services,
            changes.getView(),
            roleName,
            settings,
            changes.getStartTime(),
            changes.getStartTime(),
            notices::add);
    return temporaryTables.extendScope(
        changes.isExplicit() ? scope.withStatementTime(Instant.now()) : scope, statement);
  }

  /** Returns the role whose privileges apply. Each statement checks the membership again. */
  private String resolveRoleName(SessionSettings current) {
    current
        .findRoleName()
        .ifPresent(name -> {
          MetadataSnapshot snapshot = services.context().log().getLocalSnapshot();
          user.checkNotDropped(snapshot);
          new AccessControl(snapshot, user.name()).checkRunAs(name);
        });
    return current.findRoleName().orElse(user.name());
  }

  private void setVariable(Statement.SetVariable set) {
    OpenTransaction open = getTransaction();
    SessionSettings next = settings.withVariable(set, initialSettings);
    if ((open.changes.hasSnapshot() || !open.savepoints.isEmpty())
        && (next.isRepeatableRead() != settings.isRepeatableRead()
            || (settings.isReadOnly() && !next.isReadOnly()))) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s must be set before the first query of the transaction".formatted(set.name()));
    }
    settings = next;
    if (!set.isLocal()
        && !Set.of(SessionSettings.ISOLATION, SessionSettings.READ_ONLY).contains(set.name())) {
      open.settingsAfterCommit = open.settingsAfterCommit.withVariable(set, initialSettings);
    } else if (!open.changes.isExplicit()) {
      notices.add(
          "%s is set only until the end of this implicit transaction; use BEGIN first"
              .formatted(set.name()));
    }
  }

  private static List<ResultColumn> getShowColumns(Statement.ShowVariable show) {
    return show.name().equals("all")
        ? SHOW_ALL_COLUMNS
        : List.of(new ResultColumn(SessionSettings.getCanonicalName(show.name()), DataType.TEXT));
  }

  private List<List<ScalarValue>> getShowRows(Statement.ShowVariable show) {
    // The transaction modes get their values when a transaction opens.
    getTransaction();
    return switch (show.name()) {
      case "all" ->
          settings.listValues(false).entrySet().stream()
              .map(entry ->
                  List.of(ScalarValue.ofText(entry.getKey()), ScalarValue.ofText(entry.getValue())))
              .toList();
      default -> List.of(List.of(ScalarValue.ofText(settings.getValue(show.name()))));
    };
  }

  private StatementResult endTransactionBlock(boolean commits) {
    if (getTransactionStatus() == TransactionStatus.IDLE) {
      notices.add("there is no transaction in progress");
    }
    isFailed = false;
    deferredError = null;
    if (commits) {
      commitTransaction();
    } else {
      rollBackTransaction(
          new QueryException(SqlState.QUERY_CANCELED, "the transaction was rolled back"));
    }
    return MaterializedResult.ofCommand(commits ? "COMMIT" : "ROLLBACK");
  }

  @Override
  public void setCopyChannel(CopyChannel channel) {
    copyChannel = channel;
  }

  @Override
  public void attachClient(ClientHandle client) {
    audit.setClientAddress(client.getAddress());
    directoryEntry = services.sessions().addSession(client, user);
    publishState();
  }

  private void publishState() {
    if (directoryEntry != null) {
      directoryEntry.updateState(
          settings.getValue("application_name"),
          switch (getTransactionStatus()) {
            case IDLE -> "idle";
            case IN_TRANSACTION -> "idle in transaction";
            case FAILED -> "idle in transaction (aborted)";
          },
          transaction != null && transaction.changes.isExplicit()
              ? transaction.changes.getStartTime()
              : null);
    }
  }

  @Override
  public void setPipelined(boolean hadArrived) {
    isPipelined = hadArrived;
  }

  @Override
  public Duration getIdleTimeout() {
    if (transaction == null && !isFailed) {
      return Duration.ZERO;
    }
    return settings.getIdleTimeout(
        !openResults.isEmpty() || (transaction != null && transaction.changes.holdsResources()));
  }

  @Override
  public void sync() {
    if (transaction != null && !transaction.changes.isExplicit()) {
      commitTransaction();
    }
  }

  private void commitTransaction() {
    OpenTransaction open = getTransaction();
    try {
      open.cursors.closeCursorsFrom(0);
      commitWithGroup(open);
    } catch (RuntimeException e) {
      QueryException error = QueryException.from(e);
      deferredError = null;
      rollBackTransaction(error);
      throw error;
    }
    audit.finishStatements(0, null);
    settings = open.settingsAfterCommit;
    transaction = null;
  }

  /** A transaction that only has buffered rows can share its commit with others. */
  private void commitWithGroup(OpenTransaction open) {
    Runnable singleCommit =
        () -> {
          flushInserts();
          commitChanges(open);
        };
    InsertBuffer buffer = open.writes.getInsertBuffer();
    if (buffer == null
        || open.changes.hasChanges()
        || open.changes.holdsResources()
        || temporaryTables.hasSchema()
        || settings.findRoleName().isPresent()) {
      singleCommit.run();
      return;
    }
    Cancellation cancellation = startCancellation();
    try {
      groupCommitter.commitRows(buffer, user, settings, cancellation, singleCommit);
    } finally {
      cancellation.close();
    }
  }

  /**
   * A last rewrite that conflicts with another starts again. The commit fails if its row count then
   * differs from the one that the client has.
   */
  private void commitChanges(OpenTransaction open) {
    Rewrite rewrite = open.lastRewrite;
    for (int attempt = 1; ; attempt++) {
      Cancellation cancellation = startCancellation();
      try {
        audit.commitTransaction(open.changes, cancellation);
        return;
      } catch (WritePlan.RewriteConflictException conflict) {
        if (rewrite == null || attempt == WriteRunner.MAX_REWRITE_ATTEMPTS) {
          throw conflict;
        }
        open.changes.rollBackTo(rewrite.mark(), conflict);
        if (!startStatement(rewrite.parsed(), rewrite.parameters())
            .getCommandTag()
            .equals(rewrite.commandTag())) {
          throw conflict;
        }
      } finally {
        cancellation.close();
      }
    }
  }

  /** Parses or describes a statement. Each has the whole statement timeout. */
  private <T> T runCancellable(Supplier<T> action) {
    Cancellation cancellation = startCancellation();
    try {
      return CancellationCheck.runCancellable(cancellation::throwIfCancelled, action);
    } finally {
      cancellation.close();
    }
  }

  /** Returns the cancellation that the client's request and the statement timeout now trigger. */
  private Cancellation startCancellation() {
    Cancellation cancellation = new Cancellation();
    currentCancellation = cancellation;
    ResourceGroup.resolveGroup(services.context().log().getLocalSnapshot(), user.name())
        .applyTimeout(cancellation, settings.getStatementTimeout());
    return cancellation;
  }

  private void rollBackTransaction(QueryException reason) {
    openResults.forEach(result -> result.abort(reason));
    if (transaction != null) {
      audit.finishStatements(0, reason.getSqlState());
      transaction.changes.rollBack(reason);
      settings = transaction.settingsAfterRollback;
      transaction = null;
    }
  }

  @Override
  public void failTransaction() {
    failTransaction(new QueryException(SqlState.QUERY_CANCELED, "the transaction failed"));
  }

  private void failTransaction(QueryException error) {
    isFailed |= transaction != null && transaction.changes.isExplicit();
    if (transaction == null || transaction.savepoints.isEmpty()) {
      rollBackTransaction(error);
    } else {
      rollBackToLastSavepoint(error);
    }
  }

  private <T extends @Nullable Object> T runOrFail(Supplier<T> action) {
    try {
      return directoryEntry == null ? action.get() : directoryEntry.runAsCurrent(action);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      QueryException error = QueryException.from(e);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("A statement of user {} failed", user.name(), e);
      }
      failTransaction(error);
      throw error;
    } finally {
      publishState();
    }
  }

  private static boolean isRollback(Statement statement) {
    return statement instanceof Statement.Rollback
        || statement instanceof Statement.RollbackToSavepoint;
  }

  private void checkNotFailed(Statement statement) {
    if (!(statement instanceof Statement.Commit || isRollback(statement))) {
      checkNotFailed();
    }
  }

  private void checkNotFailed() {
    if (isFailed) {
      throw new QueryException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  private OpenTransaction getTransaction() {
    if (transaction == null) {
      transaction = new OpenTransaction();
      settings = settings.withModesOf(settings, "default_");
    }
    return transaction;
  }

  @Override
  public void cancel() {
    Cancellation cancellation = currentCancellation;
    if (cancellation != null) {
      cancellation.cancel(
          new QueryException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    }
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    if (isFailed) {
      return TransactionStatus.FAILED;
    }
    return transaction != null && transaction.changes.isExplicit()
        ? TransactionStatus.IN_TRANSACTION
        : TransactionStatus.IDLE;
  }

  @Override
  public Map<String, String> getReportedSettings() {
    return settings.listValues(true);
  }

  @Override
  public ZoneId getTimeZone() {
    return settings.getTimeZone();
  }

  @Override
  public List<String> drainNotices() {
    List<String> drained =
        notices.isEmpty() || !settings.sendsNotices() ? List.of() : List.copyOf(notices);
    notices.clear();
    return drained;
  }

  @Override
  public void close() {
    closeListener.accept(this);
    if (directoryEntry != null) {
      directoryEntry.close();
    }
    rollBackTransaction(new QueryException(SqlState.QUERY_CANCELED, "the session was closed"));
    temporaryTables.dropTables();
  }

  /** Holds a statement's snapshot pin and cancellation until its result has been read or closed. */
  private final class OpenResult implements StatementResult {
    final OpenTransaction owner = getTransaction();
    final long statementIndex = startedStatementCount;
    SnapshotPins.Pin pin = owner.changes.acquireStatementPin();
    final Cancellation cancellation = startCancellation();
    StatementResult delegate = MaterializedResult.ofCommand("");

    /** Starts the query on a new snapshot. Only the first read of a result may use it. */
    @Nullable Supplier<StatementResult> restart;

    /** The client can continue after a savepoint, and must not read a truncated result. */
    private @Nullable QueryException failure;

    OpenResult() {
      openResults.add(this);
    }

    @Override
    public @Nullable List<ResultColumn> getColumns() {
      return delegate.getColumns();
    }

    @Override
    public @Nullable RowBatch readBatch() {
      currentCancellation = cancellation;
      if (failure != null) {
        failTransaction(failure);
        throw failure;
      }
      try {
        RowBatch batch = MasterSession.this.<@Nullable RowBatch>runOrFail(this::readOrRestart);
        if (batch == null) {
          close();
        }
        return batch;
      } catch (QueryException e) {
        abort(e);
        throw e;
      }
    }

    private @Nullable RowBatch readOrRestart() {
      Supplier<StatementResult> execution = restart;
      restart = null;
      try {
        return delegate.readBatch();
      } catch (QueryException e) {
        Optional<QueryException> snapshotLoss = findSnapshotLoss(e);
        QueryException loss = snapshotLoss.orElse(e);
        // A cursor or portal must not see what has happened since a later statement began.
        if (execution == null
            || statementIndex != startedStatementCount
            || !owner.equals(transaction)
            || !(snapshotLoss.isPresent()
                || ReplayWait.tryWaitForFiles(e, services.context().log(), cancellation))) {
          throw loss;
        }
        List<ResultColumn> columns = delegate.getColumns();
        delegate.close();
        renewSnapshot();
        delegate = execution.get();
        if (!Objects.equals(delegate.getColumns(), columns)) {
          throw loss;
        }
        return readOrRestart();
      }
    }

    void renewSnapshot() {
      pin.close();
      owner.changes.getReads().discardStatementReads();
      pin = owner.changes.acquireStatementPin();
    }

    Optional<QueryException> findSnapshotLoss(QueryException failure) {
      return SnapshotLoss.findLoss(
          failure,
          settings.isRepeatableRead() ? owner.startIndex : pin.getSnapshot().getIndex(),
          services.context());
    }

    @Override
    public void checkResumable() {
      runOrFail(() -> {
        checkNotFailed();
        user.checkNotDropped(services.context().log().readSnapshot());
        return this;
      });
    }

    void abort(QueryException reason) {
      failure = reason;
      cancellation.cancel(reason);
      close();
    }

    @Override
    public String getCommandTag() {
      return delegate.getCommandTag();
    }

    @Override
    public void close() {
      if (openResults.remove(this)) {
        delegate.close();
        cancellation.close();
        pin.close();
      }
    }
  }
}

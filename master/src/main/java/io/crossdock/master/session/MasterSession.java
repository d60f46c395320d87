package io.crossdock.master.session;

import io.crossdock.master.catalog.Role;
import io.crossdock.master.catalog.SnapshotPins;
import io.crossdock.master.job.Cancellation;
import io.crossdock.master.statement.MaterializedResult;
import io.crossdock.master.statement.SqlTransaction;
import io.crossdock.master.statement.StatementExecutor;
import io.crossdock.master.statement.StatementScope;
import io.crossdock.master.statement.StatementServices;
import io.crossdock.plan.Expression;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.SqlParser;
import io.crossdock.sql.Statement;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The open implicit or explicit transaction. */
  private final class OpenTransaction {
    final SqlTransaction changes = new SqlTransaction(services.context(), Instant.now(), user);
    final StatementExecutor executor = new StatementExecutor(services, changes, copyChannel);
    final SessionSettings settingsAfterRollback = settings;
    SessionSettings settingsAfterCommit = settings;
  }

  private final StatementServices services;
  private final Role user;
  private final SessionSettings initialSettings;
  private final List<String> notices = new ArrayList<>();
  private final Set<OpenResult> openResults = ConcurrentHashMap.newKeySet();
  private SessionSettings settings;
  private @Nullable OpenTransaction transaction;
  private boolean isFailed;
  private boolean isPipelined;

  /** Whether the last call of {@link #prepare} has read from a quorum, and no execution since. */
  private boolean hasUnusedQuorumRead;

  private @Nullable CopyChannel copyChannel;
  private volatile @Nullable Cancellation currentCancellation;

  MasterSession(StatementServices services, Role user, SessionSettings settings) {
    this.services = services;
    this.user = user;
    this.settings = settings;
    initialSettings = settings;
  }

  @Override
  public List<ParsedStatement> parse(String sql) {
    return runOrFail(() -> SqlParser.parseStatements(sql));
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
        case Statement.Insert _, Statement.CreateTableAs _, Statement.ChangeRows _
            when !types.isEmpty() ->
            describeStatement(parsed, types);
        default -> new PreparedStatement(parsed, types, null);
      };
    });
  }

  private PreparedStatement describeStatement(ParsedStatement parsed, List<DataType> types) {
    try (SnapshotPins.Pin _ = services.context().pins().acquirePin()) {
      return getTransaction()
          .executor
          .describe(parsed, types, createScope(parsed.statement(), false));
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
    checkNotFailed(parsed.statement());
    if (parsed.parameterCount() > parameters.size()) {
      throw new QueryException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parsed.parameterCount());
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
      case Statement.Commit _ -> endTransactionBlock(!isFailed);
      case Statement.Rollback _ -> endTransactionBlock(false);
      case Statement.SetVariable set -> {
        setVariable(set);
        yield MaterializedResult.ofCommand(set.value() == null ? "RESET" : "SET");
      }
      case Statement.SetTransaction set -> {
        set.modes().forEach(this::setVariable);
        yield MaterializedResult.ofCommand("SET");
      }
      case Statement.DiscardAll _ -> {
        setVariable(new Statement.SetVariable("all", null, false));
        yield MaterializedResult.ofCommand("DISCARD ALL");
      }
      case Statement.ShowVariable show ->
          MaterializedResult.ofRows(getShowColumns(show), getShowRows(show), "SHOW");
      case Statement.Deallocate deallocate ->
          MaterializedResult.ofCommand(deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      default -> startStatement(parsed, parameters);
    };
  }

  private StatementResult startStatement(
      ParsedStatement parsed, List<Expression.Literal> parameters) {
    boolean isWait = parsed.statement() instanceof Statement.WaitForJob;
    if (isWait && getTransaction().changes.hasChanges()) {
      if (getTransaction().changes.isExplicit()) {
        throw new QueryException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "WAIT FOR JOB cannot follow a write in a transaction block; commit first");
      }
      commitTransaction();
    }
    OpenTransaction open = getTransaction();
    if (settings.isReadOnly() && !StatementExecutor.isReadOnly(parsed.statement())) {
      throw new QueryException(
          SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute a write in a read-only transaction");
    }
    OpenResult result = new OpenResult();
    if (isWait) {
      // A wait reads no file, and must not hold back the deletion of files for hours.
      result.pin.close();
    }
    result.delegate =
        open.executor.execute(
            parsed, parameters, createScope(parsed.statement(), true), result.cancellation);
    if (result.getColumns() == null) {
      result.close();
    }
    return result;
  }

  private StatementScope createScope(Statement statement, boolean isExecution) {
    if (!(isExecution && isPipelined && hasUnusedQuorumRead)) {
      services.context().log().readSnapshot();
    }
    hasUnusedQuorumRead = !isExecution;
    SqlTransaction changes = getTransaction().changes;
    if (!changes.hasSnapshot()) {
      changes.setRepeatableRead(settings.isRepeatableRead());
    }
    return new StatementScope(
        services,
        changes.startStatement(statement, isExecution),
        user.name(),
        settings,
        changes.getStartTime(),
        changes.getStartTime(),
        notices::add);
  }

  private void setVariable(Statement.SetVariable set) {
    OpenTransaction open = getTransaction();
    SessionSettings next = applySet(set, settings);
    if (open.changes.hasSnapshot()
        && (next.isRepeatableRead() != settings.isRepeatableRead()
            || (settings.isReadOnly() && !next.isReadOnly()))) {
      throw new QueryException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s must be set before the first query of the transaction".formatted(set.name()));
    }
    settings = next;
    if (!set.isLocal()
        && !Set.of(SessionSettings.ISOLATION, SessionSettings.READ_ONLY).contains(set.name())) {
      open.settingsAfterCommit = applySet(set, open.settingsAfterCommit);
    } else if (!open.changes.isExplicit()) {
      notices.add(
          "%s is set only until the end of this implicit transaction; use BEGIN first"
              .formatted(set.name()));
    }
  }

  private SessionSettings applySet(Statement.SetVariable set, SessionSettings base) {
    if (set.value() != null) {
      return base.withValue(set.name(), set.value());
    }
    return set.name().equals("all")
        ? initialSettings.withModesOf(base, "")
        : base.withValueOf(initialSettings, set.name());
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
      open.changes.commit();
    } catch (RuntimeException e) {
      QueryException error = QueryException.from(e);
      rollBackTransaction(error);
      throw error;
    }
    settings = open.settingsAfterCommit;
    transaction = null;
  }

  private void rollBackTransaction(QueryException reason) {
    for (OpenResult result : openResults) {
      result.cancellation.cancel(reason);
      result.close();
    }
    if (transaction != null) {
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
    rollBackTransaction(error);
  }

  private <T extends @Nullable Object> T runOrFail(Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      QueryException error =
          e instanceof StackOverflowError
              ? new QueryException(
                  SqlState.STATEMENT_TOO_COMPLEX, "the statement is nested too deeply")
              : QueryException.from(e);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOGGER.error("A statement of user {} failed", user.name(), e);
      }
      failTransaction(error);
      throw error;
    }
  }

  private void checkNotFailed(Statement statement) {
    if (isFailed
        && !(statement instanceof Statement.Commit || statement instanceof Statement.Rollback)) {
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
    rollBackTransaction(new QueryException(SqlState.QUERY_CANCELED, "the session was closed"));
  }

  /** Holds a statement's snapshot pin and cancellation until its result has been read or closed. */
  private final class OpenResult implements StatementResult {
    final SnapshotPins.Pin pin = getTransaction().changes.acquireStatementPin();
    final Cancellation cancellation = new Cancellation();
    StatementResult delegate = MaterializedResult.ofCommand("");

    OpenResult() {
      openResults.add(this);
      currentCancellation = cancellation;
      if (!settings.getStatementTimeout().isZero()) {
        cancellation.cancelAfter(settings.getStatementTimeout());
      }
    }

    @Override
    public @Nullable List<ResultColumn> getColumns() {
      return delegate.getColumns();
    }

    @Override
    public @Nullable RowBatch readBatch() {
      currentCancellation = cancellation;
      RowBatch batch = MasterSession.this.<@Nullable RowBatch>runOrFail(delegate::readBatch);
      if (batch == null) {
        close();
      }
      return batch;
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

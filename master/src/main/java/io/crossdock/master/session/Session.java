package io.crossdock.master.session;

import io.crossdock.master.result.ClientHandle;
import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.plan.Expression;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.vector.DataType;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one client connection. One thread calls it at a time, except for {@link
 * #cancel}. Methods block, and report errors as QueryException. An error from any method of the
 * session or of its results fails the transaction, as in PostgreSQL.
 *
 * <p>Statements outside BEGIN and COMMIT form an implicit transaction, which {@link #sync} commits.
 * Call it at Sync, and in a simple query before the last statement's CommandComplete.
 */
public interface Session extends AutoCloseable {
  /** Splits and parses {@code sql}. Text without a statement gives an empty list. */
  List<ParsedStatement> parse(String sql);

  /**
   * Resolves the types of the parameters and of the result. A simple query does not need this.
   *
   * @param parameterTypes the declared types; null or missing elements are inferred
   */
  PreparedStatement prepare(ParsedStatement statement, List<@Nullable DataType> parameterTypes);

  /**
   * Starts a prepared statement. A statement without result rows has finished on return.
   *
   * @param parameterValues one per parameter; its type may refine the prepared one, as for NUMERIC
   */
  StatementResult execute(PreparedStatement statement, List<Expression.Literal> parameterValues);

  /** Plans and starts a statement without parameters, in one step. */
  StatementResult execute(ParsedStatement statement);

  /**
   * Enables COPY FROM STDIN and COPY TO STDOUT, which use {@code channel} within {@code execute}.
   */
  void setCopyChannel(CopyChannel channel);

  /** Lists the session in {@code system.sessions}, and lets other sessions signal it. */
  void attachClient(ClientHandle client);

  /**
   * Declares whether the request that is processed next had arrived before the last call of {@link
   * #prepare}. If so, its execution needs no other read from a quorum of masters.
   */
  void setPipelined(boolean hadArrived);

  /**
   * Returns how long the client may stay idle before the session must be closed; zero is no limit.
   */
  Duration getIdleTimeout();

  /** Returns the columns of the cursor {@code name}, or throws 34000. */
  List<ResultColumn> getCursorColumns(String name);

  /** Commits the implicit transaction, if there is one. */
  void sync();

  /** Fails the transaction because of an error that the frontend itself raised. */
  void failTransaction();

  /** Makes the statement in progress, if any, fail with 57014. Any thread may call this. */
  void cancel();

  TransactionStatus getTransactionStatus();

  /** Returns the id of the newest existing savepoint, or 0. Later savepoints have higher ids. */
  long getLastSavepointId();

  /** Returns the current values of the settings that ParameterStatus messages report. */
  Map<String, String> getReportedSettings();

  ZoneId getTimeZone();

  /** Returns and clears the messages for NoticeResponse, such as those of IF EXISTS. */
  List<String> drainNotices();

  /** Cancels unfinished statements and rolls back. */
  @Override
  void close();
}

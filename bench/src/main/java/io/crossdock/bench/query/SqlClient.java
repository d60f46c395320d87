package io.crossdock.bench.query;

import io.crossdock.bench.runtime.Progress;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One JDBC connection, opened on first use and again after it is lost. For one thread at a time.
 */
public final class SqlClient implements AutoCloseable {
  /** Bounds a statement that would otherwise block a benchmark forever. */
  private static final int DEFAULT_TIMEOUT_SECONDS = 3_600;

  private static final int FETCH_ROW_COUNT = 20_000;
  private static final String CONNECTION_ERROR_CLASS = "08";

  /** Ends the error with which a draining master closes an idle session. */
  private static final String IDLE_SESSION_END = "No statement was interrupted";

  private interface SqlCall<T> {
    T run() throws SQLException;
  }

  /** Opens a connection. */
  public interface Connector {
    Connection openConnection() throws SQLException;
  }

  /** Converts the current row of a result. */
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  /** Consumes the current row of a result. */
  public interface RowConsumer {
    void acceptRow(ResultSet row) throws SQLException;
  }

  private final Connector connector;
  private final int maxResubmissionCount;
  private @Nullable Connection connection;

  public SqlClient(Connector connector) {
    this(connector, 0);
  }

  /**
   * {@code executeSql} sends a statement again up to {@code maxResubmissionCount} times if it loses
   * its master.
   */
  public SqlClient(Connector connector, int maxResubmissionCount) {
    this.connector = connector;
    this.maxResubmissionCount = maxResubmissionCount;
  }

  /** Returns a client with its own connection to the same database. */
  public SqlClient createSibling() {
    return new SqlClient(connector, maxResubmissionCount);
  }

  public Connection getConnection() throws SQLException {
    if (connection == null || connection.isClosed()) {
      connection = connector.openConnection();
    }
    return connection;
  }

  /** Runs a statement. One without a result set gives no rows. */
  public QueryResult executeSql(String sql, double timeoutSeconds) throws SQLException {
    for (int resubmissionCount = 0; ; resubmissionCount++) {
      try {
        return runInLiveSession(() -> executeOnce(sql, timeoutSeconds));
      } catch (SQLException exception) {
        if (resubmissionCount == maxResubmissionCount
            || !String.valueOf(exception.getSQLState()).startsWith(CONNECTION_ERROR_CLASS)) {
          throw exception;
        }
        Progress.printStep("Resubmitting after a lost connection: %.60s", sql);
      }
    }
  }

  /** Repeats {@code call} if its session had ended before the statement started. */
  private <T> T runInLiveSession(SqlCall<T> call) throws SQLException {
    while (true) {
      try {
        return call.run();
      } catch (SQLException exception) {
        if (!String.valueOf(exception.getMessage()).contains(IDLE_SESSION_END)) {
          throw exception;
        }
        close();
      }
    }
  }

  private QueryResult executeOnce(String sql, double timeoutSeconds) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      statement.setQueryTimeout(
          (int) Math.clamp(Math.ceil(timeoutSeconds), 1, DEFAULT_TIMEOUT_SECONDS));
      return statement.execute(sql)
          ? QueryResult.readFrom(statement.getResultSet())
          : new QueryResult(List.of());
    }
  }

  /** Runs a statement of a benchmark's setup, so a failure names the statement. */
  public QueryResult executeSql(String sql) throws SQLException {
    try {
      return executeSql(sql, DEFAULT_TIMEOUT_SECONDS);
    } catch (SQLException exception) {
      throw new SQLException(
          exception.getMessage() + "\n  in: " + sql, exception.getSQLState(), exception);
    }
  }

  public <T> List<T> mapRows(String sql, RowMapper<T> mapper) throws SQLException {
    List<T> rows = new ArrayList<>();
    readRows(sql, row -> rows.add(mapper.mapRow(row)));
    return rows;
  }

  public void readRows(String sql, RowConsumer consumer) throws SQLException {
    runInLiveSession(() -> {
      readOnce(sql, consumer);
      return true;
    });
  }

  private void readOnce(String sql, RowConsumer consumer) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      statement.setQueryTimeout(DEFAULT_TIMEOUT_SECONDS);
      try (ResultSet rows = statement.executeQuery(sql)) {
        while (rows.next()) {
          consumer.acceptRow(rows);
        }
      }
    }
  }

  /** Like {@link #readRows}, in a transaction, which pgjdbc needs to fetch a result in parts. */
  public void streamRows(String sql, RowConsumer consumer) throws SQLException {
    runInLiveSession(() -> {
      Connection currentConnection = getConnection();
      currentConnection.setAutoCommit(false);
      try {
        readOnce(sql, consumer);
        return true;
      } finally {
        if (!currentConnection.isClosed()) {
          currentConnection.setAutoCommit(true);
        }
      }
    });
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException exception) {
      Progress.printStep("Cannot close a connection: %s", exception);
    }
  }
}

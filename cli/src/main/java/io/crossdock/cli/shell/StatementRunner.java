package io.crossdock.cli.shell;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/** Runs statements on one connection and prints their results and errors. */
final class StatementRunner implements AutoCloseable {
  private final ConnectionSettings settings;
  private final ResultPrinter printer;
  private final PrintWriter errorOutput;
  private final boolean showsProgress;
  private Connection connection;
  private volatile @Nullable Statement runningStatement;
  private volatile boolean isCancelled;

  StatementRunner(
      ConnectionSettings settings,
      ResultPrinter printer,
      PrintWriter errorOutput,
      boolean showsProgress)
      throws SQLException {
    this.settings = settings;
    this.printer = printer;
    this.errorOutput = errorOutput;
    this.showsProgress = showsProgress;
    this.connection = settings.openConnection();
  }

  /** Runs {@code statements} in order. Returns false at the first failure or cancellation. */
  boolean runStatements(List<String> statements) {
    isCancelled = false;
    try {
      if (connection.isClosed()) {
        connection = settings.openConnection();
        errorOutput.println("Reconnected; settings and any open transaction were lost.");
      }
      for (String sql : statements) {
        if (isCancelled) {
          throw new SQLException(
              "the remaining statements were cancelled", PSQLState.QUERY_CANCELED.getState());
        }
        runStatement(sql);
      }
      return true;
    } catch (SQLException exception) {
      ServerErrorMessage error =
          exception instanceof PSQLException psql ? psql.getServerErrorMessage() : null;
      errorOutput.printf(
          "ERROR %s: %s%n",
          exception.getSQLState(), error == null ? exception.getMessage() : error.getMessage());
      return false;
    }
  }

  private void runStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      runningStatement = statement;
      boolean hadFailedTransaction = getTransactionState() == TransactionState.FAILED;
      boolean hasRows;
      try (ProgressBar _ = showsProgress ? ProgressBar.start(settings, sql, errorOutput) : null) {
        hasRows = statement.execute(sql);
      }
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        errorOutput.println("NOTICE: " + notice.getMessage());
      }
      if (hasRows) {
        printer.printResult(statement.getResultSet());
      } else if (hadFailedTransaction) {
        // COMMIT also rolls a failed transaction back.
        printer.printStatus("ROLLBACK");
      } else {
        printer.printUpdateCount(statement.getLargeUpdateCount());
      }
    } finally {
      runningStatement = null;
    }
  }

  private TransactionState getTransactionState() throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState();
  }

  /** Cancels the running statement and those after it. Any thread may call this. */
  void cancelStatement() {
    isCancelled = true;
    Statement statement = runningStatement;
    try {
      if (statement != null) {
        statement.cancel();
      }
    } catch (SQLException exception) {
      errorOutput.println("Cannot cancel the statement: " + exception.getMessage());
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}

package io.crossdock.faulttests.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import io.crossdock.faulttests.transaction.TransactionModel.Column;
import io.crossdock.faulttests.transaction.TransactionModel.Operation;
import io.crossdock.faulttests.transaction.TransactionModel.RejectedException;
import io.crossdock.faulttests.transaction.TransactionModel.Row;
import io.crossdock.faulttests.transaction.TransactionModel.State;
import io.crossdock.faulttests.transaction.TransactionModel.Table;
import io.crossdock.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Runs transactions step by step in one schema and in {@link TransactionModel}. After each commit,
 * the tables must be those of the model, or those of a serial order of the committed transactions.
 */
final class Interleaving {
  /** One transaction on its own connection. */
  final class Client {
    private final String label = "T" + ++clientCount;
    private final Connection connection;
    private final boolean isRepeatableRead;
    private final TransactionModel model;
    private final Deque<Operation> pendingOperations;
    private final List<Operation> executedOperations = new ArrayList<>();
    private int commitCountAtStart = -1;
    private boolean isFinished;

    Client(Connection connection, boolean isRepeatableRead, List<Operation> operations) {
      this.connection = connection;
      this.isRepeatableRead = isRepeatableRead;
      model = new TransactionModel(isRepeatableRead);
      pendingOperations = new ArrayDeque<>(operations);
    }

    int countSteps() {
      return pendingOperations.size() + 1;
    }

    /** Runs the next statement unless it is invalid in the model, or else the commit. */
    void runStep() throws SQLException {
      if (isFinished) {
        return;
      }
      if (commitCountAtStart < 0) {
        commitCountAtStart = committedTransactions.size();
        executeSql(connection, "DISCARD ALL");
        executeSql(connection, "SET search_path = " + schemaName);
        tryExecute(isRepeatableRead ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1" : "BEGIN");
      }
      try {
        model.startStatement(committed);
      } catch (RejectedException _) {
        pendingOperations.clear();
      }
      Operation operation = pendingOperations.poll();
      if (operation == null) {
        isFinished = true;
        if (tryExecute("COMMIT")) {
          checkCommit(executedOperations, model.tryCommit(committed));
        }
      } else if (model.tryExecute(operation)) {
        executedOperations.add(operation);
        tryExecute(operation.sql());
      }
    }

    /** Returns false, and ends the transaction, after a conflict that is permitted. */
    private boolean tryExecute(String sql) throws SQLException {
      trace.add(label + ": " + sql);
      try {
        executeSql(connection, sql);
        return true;
      } catch (SQLException error) {
        trace.add("  " + error.getMessage());
        isFinished = true;
        executeSql(connection, "ROLLBACK");
        assertThat(error.getSQLState()).as(Interleaving.this::formatTrace).isIn("40001", "2BP01");
        // Conflicts are detected by file and by table version, which is coarser than the model.
        boolean mayConflict =
            (committedTransactions.size() > commitCountAtStart || committed.sinkTableId != null)
                && !executedOperations.stream().allMatch(Operation::isAppend);
        assertThat(mayConflict || model.tryCommit(committed).isEmpty())
            .as(() -> "the conflict has a cause in " + formatTrace())
            .isTrue();
        return false;
      }
    }
  }

  private final Connection observer;
  private final String schemaName;
  private final String updateMode;
  private final State initialState = new State();
  private final List<List<Operation>> committedTransactions = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private State committed = initialState;
  private int clientCount;

  /** Creates the schema {@code schemaName} with the tables a and b. */
  Interleaving(Connection observer, String schemaName, String updateMode) throws SQLException {
    this.updateMode = updateMode;
    this.observer = observer;
    this.schemaName = schemaName;
    executeSql(
        observer,
        "CREATE SCHEMA %s; %s; %s".formatted(schemaName, defineTable("a", 2), defineTable("b", 3)));
  }

  /** Adds a table with the keys 1 and {@code secondKey} to the model, and returns its statement. */
  private String defineTable(String name, int secondKey) {
    List<Column> columns =
        Stream.of("id", "x", "y").map(column -> new Column(new Object(), column)).toList();
    List<Row> rows =
        Stream.of(1, secondKey)
            .map(key ->
                new Row(
                    Map.of(
                        columns.get(0).id(),
                        key,
                        columns.get(1).id(),
                        key + 10,
                        columns.get(2).id(),
                        key + 20)))
            .toList();
    initialState.tables.put(name, new Table(new Object(), columns, rows));
    return "CREATE TABLE %s.%s WITH (update_mode = '%s') AS SELECT id, id + 10 AS x, id + 20 AS y FROM (VALUES (1), (%d)) v(id)"
        .formatted(schemaName, name, updateMode, secondKey);
  }

  boolean hasSink() {
    return committed.sinkTableId != null;
  }

  /** Checks the tables after the sink has committed the event {@code key}. */
  void checkEvent(int key) throws SQLException {
    Operation event = ModelStatements.appendEvent(key);
    trace.add(event.sql());
    checkCommit(List.of(event), runSerially(committed, List.of(List.of(event))));
  }

  private void checkCommit(List<Operation> operations, Optional<State> expected)
      throws SQLException {
    committedTransactions.add(operations);
    Map<String, List<String>> observed = readTables();
    committed =
        Stream.concat(
                expected.stream(),
                Collections2.permutations(committedTransactions).stream()
                    .flatMap(order -> runSerially(initialState, order).stream()))
            .filter(state -> state.formatTables().equals(observed))
            .findFirst()
            .orElseThrow(() ->
                new AssertionError(
                    "%s%nobserved %s%nexpected %s"
                        .formatted(
                            formatTrace(),
                            observed,
                            expected
                                .map(state -> state.formatTables().toString())
                                .orElse("a conflict"))));
  }

  /** Returns nothing if a statement fails in that order. */
  private static Optional<State> runSerially(State start, List<List<Operation>> transactions) {
    State state = start;
    for (List<Operation> operations : transactions) {
      TransactionModel model = new TransactionModel(false);
      model.startStatement(state);
      if (!operations.stream().allMatch(model::tryExecute)) {
        return Optional.empty();
      }
      state = model.tryCommit(state).orElseThrow();
    }
    return Optional.of(state);
  }

  private Map<String, List<String>> readTables() throws SQLException {
    Map<String, List<String>> linesByName = new TreeMap<>();
    List<String> names =
        readLines(
            "SELECT name FROM system.tables WHERE job_id IS NULL AND schema_name = '%s'"
                .formatted(schemaName));
    for (String name : names.subList(1, names.size())) {
      linesByName.put(name, readLines("TABLE %s.%s".formatted(schemaName, name)));
    }
    return linesByName;
  }

  /** Returns the header, and then the sorted rows. */
  private List<String> readLines(String sql) throws SQLException {
    try (Statement statement = observer.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> columnNames = new ArrayList<>();
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        columnNames.add(result.getMetaData().getColumnLabel(i));
      }
      List<String> lines = new ArrayList<>();
      while (result.next()) {
        lines.add(TestCluster.formatRow(result));
      }
      lines.sort(null);
      lines.addFirst(String.join("|", columnNames));
      return lines;
    }
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private String formatTrace() {
    return "schema %s:%n%s".formatted(schemaName, String.join("\n", trace));
  }
}

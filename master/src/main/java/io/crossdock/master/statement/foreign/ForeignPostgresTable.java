package io.crossdock.master.statement.foreign;

import com.google.common.base.Throwables;
import io.crossdock.metastore.transaction.ForeignCommit;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PostgresEndpoint;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** A relation of a PostgreSQL database. The master writes it with one COPY, in one transaction. */
record ForeignPostgresTable(
    ScanSource.PostgresTable source, List<TableColumn> columns, PostgresDatabase database)
    implements ForeignTable {
  @Override
  public Relation getRelation() {
    database.addReadRelation(source);
    return new Relation.Scan(source, columns);
  }

  /** The plan has only the listed columns, so that PostgreSQL gives the others their defaults. */
  @Override
  public LogicalPlan planInsert(
      SqlPlanner planner, Statement.InsertForeign insert, List<Expression.Literal> parameters) {
    List<TableColumn> written = listWrittenColumns(insert.columnNames());
    List<String> names =
        insert.columnNames().isEmpty()
            ? written.stream().map(TableColumn::name).toList()
            : insert.columnNames();
    return planner.planInsert(insert.query(), written, names, parameters);
  }

  private List<TableColumn> listWrittenColumns(List<String> names) {
    return columns.stream()
        .filter(column -> names.isEmpty() || names.contains(column.name()))
        .toList();
  }

  @Override
  public ForeignCommit writeRows(ForeignWrite write) {
    Connection connection = database.openConnection();
    AtomicBoolean isWriting = new AtomicBoolean(true);
    write
        .getCancellation()
        .addListener(_ -> {
          if (isWriting.getAndSet(false)) {
            PostgresEndpoint.abortConnection(connection);
          }
        });
    try {
      copyRows(connection, write);
      isWriting.set(false);
      write.getCancellation().throwIfCancelled();
    } catch (SQLException | IOException | RuntimeException failure) {
      PostgresEndpoint.abortConnection(connection);
      write.getCancellation().throwIfCancelled();
      throw Throwables.getCausalChain(failure).stream()
          .filter(cause -> !(failure instanceof QueryException) && cause instanceof SQLException)
          .map(cause -> source.endpoint().translateFailure((SQLException) cause))
          .findFirst()
          .orElseGet(() -> QueryException.from(failure));
    }
    return new ForeignCommit() {
      @Override
      public void commitWrite() {
        commitTransaction(connection);
      }

      @Override
      public void abortWrite() {
        PostgresEndpoint.abortConnection(connection);
      }
    };
  }

  private void copyRows(Connection connection, ForeignWrite write)
      throws SQLException, IOException {
    checkCopyEqualsInsert(connection, listWrittenColumns(write.getColumnNames()));
    String sql =
        listWrittenColumns(write.getColumnNames()).stream()
            .map(column -> QualifiedName.quoteIdentifier(column.name()))
            .collect(
                Collectors.joining(", ", "COPY " + source.relationSql() + " (", ") FROM STDIN"));
    // Closing the stream after a failure would end the COPY normally.
    PGCopyOutputStream output = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql);
    write.sendRows(output);
    output.endCopy();
  }

  /** COPY ignores rules, and overrides the values of identity columns. */
  private void checkCopyEqualsInsert(Connection connection, List<TableColumn> writtenColumns)
      throws SQLException {
    if (!PostgresDatabase.queryRows(
            connection,
            "SELECT FROM pg_catalog.pg_rewrite WHERE ev_class = ?::regclass AND ev_type = '3'",
            source.relationSql())
        .isEmpty()) {
      throw QueryException.createUnsupported(
          "INSERT into the table %s, which has an INSERT rule,".formatted(source.name()));
    }
    List<List<String>> identityNames =
        PostgresDatabase.queryRows(
            connection,
            "SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = ?::regclass AND attidentity = 'a'",
            source.relationSql());
    for (TableColumn column : writtenColumns) {
      if (identityNames.contains(List.of(column.name()))) {
        throw QueryException.createUnsupported(
            "a value for the GENERATED ALWAYS column \"%s\"; omit it from the column list"
                .formatted(column.name()));
      }
    }
  }

  private void commitTransaction(Connection connection) {
    try {
      connection.commit();
    } catch (SQLException failure) {
      QueryException error = source.endpoint().translateFailure(failure);
      throw error.getSqlState() == SqlState.IO_ERROR
          ? new QueryException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN,
              "the rows may or may not be committed: " + error.getMessage(),
              failure)
          : error;
    } finally {
      PostgresEndpoint.abortConnection(connection);
    }
  }
}

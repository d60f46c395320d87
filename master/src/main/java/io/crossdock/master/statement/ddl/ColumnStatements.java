package io.crossdock.master.statement.ddl;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableEdit;
import io.crossdock.master.statement.query.BoundView;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.stream.SinkColumnChange;
import io.crossdock.metadata.MetadataTransaction.Binding;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.ColumnUsers;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.transaction.TableCommit;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stages the edits of a table's columns, and refuses those that would change a view or a stream.
 */
public final class ColumnStatements {
  private ColumnStatements() {}

  public static void alterColumns(
      Statement.AlterColumns alter, StatementScope scope, SqlTransaction transaction) {
    Relation table = scope.getWritableTable(alter.table());
    if (alter.edits().stream().anyMatch(TableEdit.DropColumn.class::isInstance)
        && transaction.getReads().hasAccessedRows(table)) {
      transaction.stageDiscardCheck(table);
    }
    for (TableEdit.ColumnEdit edit : alter.edits()) {
      TableCommit commit =
          new TableCommit(transaction, scope.services().context().tableStore(), edit);
      transaction.stageChange(view -> {
        StatementScope current = scope.withTransaction(view);
        applyEdit(current.getWritableTable(alter.table()), edit, commit, current);
      });
    }
  }

  private static void applyEdit(
      Relation table, TableEdit.ColumnEdit edit, TableCommit commit, StatementScope scope) {
    Optional<TableColumn> column = bindColumn(table, edit.columnName(), scope);
    if (column.isEmpty() && edit instanceof TableEdit.DropColumn drop && drop.ifExists()) {
      scope.addNotice("column \"%s\" does not exist, skipping".formatted(edit.columnName()));
      return;
    }
    Map<BoundView, BoundView.Columns> validViews = new LinkedHashMap<>();
    if (column.isPresent() && !(edit instanceof TableEdit.AddColumn)) {
      ColumnUsers.findReader(scope.transaction(), table, column.get())
          .ifPresent(stream -> {
            throw createDependencyError(edit, "stream " + stream);
          });
      if (!(edit instanceof TableEdit.DropNotNull)) {
        ViewDependencies.listReadingViews(table, scope).stream()
            .map(view -> BoundView.of(view, scope.transaction()))
            .flatMap(view -> Stream.of(view, view.withIgnoredTimestamps()))
            .forEach(
                view -> planView(view, scope).ifPresent(columns -> validViews.put(view, columns)));
      }
    }
    commit.applyTo(scope.transaction(), table);
    // A sink writes by field id, so a new name leaves it right.
    if (column.isPresent()
        && !(edit instanceof TableEdit.AddColumn || edit instanceof TableEdit.RenameColumn)) {
      ColumnUsers.listWriters(scope.transaction(), table, column.get())
          .forEach(sink -> adaptSink(sink, table, column.get().fieldId(), edit, scope));
    }
    if (edit instanceof TableEdit.AddColumn) {
      // The data files of later statements have the new field id.
      bindColumn(
          Relations.getRelation(scope.transaction(), table.schemaName(), table.name()),
          edit.columnName(),
          scope);
    }
    // A view is stored as text, whose names could now fail or refer to other columns.
    validViews.forEach((view, columns) -> {
      if (!planView(view, scope).equals(Optional.of(columns))) {
        throw createDependencyError(edit, "view " + view.relation().getQualifiedName());
      }
    });
  }

  /**
   * Lets a sink that cannot be resumed follow {@code edit}, which the table already has, or throws
   * 2BP01.
   */
  private static void adaptSink(
      StreamOutput sink,
      Relation table,
      int fieldId,
      TableEdit.ColumnEdit edit,
      StatementScope scope) {
    if (sink.spec().plan().readsOnlyEvents()) {
      throw createSinkError(
          edit,
          sink,
          "drop the sink, change the column, and create it with startup_mode = 'resume'");
    }
    IcebergTable version =
        scope.loadTable(
            Relations.getRelation(scope.transaction(), table.schemaName(), table.name()));
    SinkColumnChange change =
        new SinkColumnChange(
            sink, fieldId, version.findColumn(edit.columnName()).orElse(null), scope);
    StreamPlan plan =
        change
            .adaptPlan()
            .orElseThrow(() ->
                createSinkError(
                    edit,
                    sink,
                    "it has state or reads a view, so it cannot be resumed after a drop; create a second table and sink"));
    LayoutStatements.updateSink(
        scope.transaction(),
        sink.withSpec(sink.spec().withPlan(plan)),
        change.getNewColumns(),
        version);
  }

  private static QueryException createSinkError(
      TableEdit.ColumnEdit edit, StreamOutput sink, String advice) {
    return new QueryException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot change column \"%s\" because sink %s writes it; %s"
            .formatted(edit.columnName(), sink.sinkName(), advice));
  }

  /** Resolves {@code columnName}, and binds the staged change to the column's field id. */
  private static Optional<TableColumn> bindColumn(
      Relation table, String columnName, StatementScope scope) {
    Optional<TableColumn> column = scope.loadTable(table).findColumn(columnName);
    column.ifPresent(found ->
        scope
            .transaction()
            .addBinding(
                new Binding(
                    "columns",
                    table.getQualifiedName() + "." + columnName,
                    Integer.toString(found.fieldId()))));
    return column;
  }

  /** Returns nothing if the view is invalid. */
  private static Optional<BoundView.Columns> planView(BoundView view, StatementScope scope) {
    try {
      return Optional.of(view.describePlan(scope).columns());
    } catch (QueryException _) {
      return Optional.empty();
    }
  }

  private static QueryException createDependencyError(TableEdit.ColumnEdit edit, String dependent) {
    return new QueryException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot change column \"%s\" because %s depends on it"
            .formatted(edit.columnName(), dependent));
  }
}

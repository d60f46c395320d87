package io.crossdock.master.statement.ddl;

import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableEdit;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataTransaction.Binding;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.stream.IntStream;

/** Stages ALTER TABLE SET. */
public final class LayoutStatements {
  private LayoutStatements() {}

  public static void setOptions(
      Statement.SetOptions set, StatementScope scope, SqlTransaction transaction) {
    scope.stageEdit(set.name(), new TableEdit.SetOptions(set.options()), transaction);
    if (set.options().keySet().stream().allMatch("snapshot_retention"::equalsIgnoreCase)) {
      return;
    }
    transaction.stageChange(view -> {
      StatementScope current = scope.withTransaction(view);
      Relation table = current.getWritableTable(set.name());
      IcebergTable version = current.loadTable(table);
      // The data files of later statements have the id of this spec.
      view.addBinding(
          new Binding("partitioning", table.getQualifiedName(), version.getPartitionSpecKey()));
      for (StreamOutput output : view.list(StreamCatalog.OUTPUTS).values()) {
        if (output.isTableSink() && output.tableId().equals(table.id())) {
          updateSink(view, output, output.spec().table().columns(), version);
        }
      }
    });
  }

  /** Restarts {@code sink}, which then writes {@code columns} in the layout of {@code version}. */
  static void updateSink(
      MetadataTransaction view,
      StreamOutput sink,
      List<TableColumn> columns,
      IcebergTable version) {
    view.put(
        StreamCatalog.OUTPUTS,
        sink.getId(),
        sink.withSpec(sink.spec().withTable(updateTarget(sink, columns, version))));
  }

  /** A sink writes the leading columns of its table: those that existed when it was created. */
  private static WriteTarget updateTarget(
      StreamOutput sink, List<TableColumn> columns, IcebergTable version) {
    WriteTarget previous = sink.spec().table();
    WriteTarget next = version.createWriteTarget(sink.getId());
    if (IntStream.concat(
            next.partitionFields().stream().mapToInt(WriteTarget.PartitionField::columnIndex),
            next.sortFields().stream().mapToInt(WriteTarget.SortField::columnIndex))
        .anyMatch(index ->
            index >= columns.size()
                || columns.get(index).fieldId() != next.columns().get(index).fieldId())) {
      throw new QueryException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot partition or sort by a column that was added after sink \"%s\"; use CREATE OR REPLACE SINK first"
              .formatted(sink.sinkName()));
    }
    return new WriteTarget(
        previous.directory(),
        columns,
        next.partitionFields(),
        next.sortFields(),
        next.compression(),
        next.targetFileSizeBytes(),
        previous.rowGroupsPerSplit(),
        next.partitionSpecId());
  }
}

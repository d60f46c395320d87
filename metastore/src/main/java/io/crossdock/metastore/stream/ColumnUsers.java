package io.crossdock.metastore.stream;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.QualifiedName;
import java.util.List;
import java.util.Optional;

/** Finds the materialized views and sinks, in any state, whose stored plan has a table's column. */
public final class ColumnUsers {
  private ColumnUsers() {}

  /** Returns a stream that reads {@code column}. */
  public static Optional<QualifiedName> findReader(
      MetadataView view, Relation table, TableColumn column) {
    RelationIndex relations = RelationIndex.of(view);
    return view.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output -> readsColumn(relations, output, table, column))
        .findFirst()
        .map(output -> StreamCatalog.getOutputName(view, output));
  }

  /** Returns the sinks that write {@code column}. */
  public static List<StreamOutput> listWriters(
      MetadataView view, Relation table, TableColumn column) {
    return view.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(output -> writesColumn(output, table, column))
        .toList();
  }

  private static boolean writesColumn(StreamOutput output, Relation table, TableColumn column) {
    return output.tableId().equals(table.id())
        && output.spec().table().columns().stream()
            .anyMatch(written -> written.fieldId() == column.fieldId());
  }

  private static boolean readsColumn(
      RelationIndex relations, StreamOutput output, Relation table, TableColumn column) {
    return output.spec().plan().listAllTableScans().stream()
        .filter(scan ->
            scan.source() instanceof ScanSource.IcebergTable
                && output
                    .findScannedTable(relations, scan)
                    .filter(scanned -> scanned.id().equals(table.id()))
                    .isPresent())
        .flatMap(scan -> scan.columns().stream())
        .anyMatch(scanned -> scanned.source().name().equals(column.name()));
  }
}

package io.crossdock.master.statement.foreign;

import io.crossdock.catalog.ForeignDeletes;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.RowLineage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation;
import io.crossdock.sql.RelationResolver;
import io.crossdock.vector.DataType;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The query that removes the rows of an Iceberg table's delete files, and the resolver of its
 * scans. See journal/foreign-catalogs.md.
 */
final class DeleteJoins implements RelationResolver {
  private static final String DATA_SCAN = "data";

  private final ScanSource.IcebergTable source;
  private final IcebergTable version;
  private final Map<String, Relation> scansByName = new HashMap<>();
  private final Set<TableColumn> dataColumns;

  DeleteJoins(ScanSource.IcebergTable source, IcebergTable version) {
    this.source = source;
    this.version = version;
    dataColumns = new LinkedHashSet<>(version.getColumns());
    dataColumns.add(RowLineage.FILE_SEQUENCE_NUMBER);
  }

  Relation createView() {
    StringBuilder sql =
        new StringBuilder(
            "SELECT %s FROM %s"
                .formatted(formatColumns(version.getColumns(), DATA_SCAN), DATA_SCAN));
    for (List<Integer> fieldIds : version.getForeignDeletes().listFieldIdLists()) {
      String scanName = "deletes_" + scansByName.size();
      sql.append(
          fieldIds.isEmpty()
              ? joinPositionDeletes(scanName)
              : joinEqualityDeletes(scanName, fieldIds));
    }
    scansByName.put(DATA_SCAN, new Relation.Scan(source, List.copyOf(dataColumns)));
    return new Relation.View(new ParsedQuery(sql.toString()), this);
  }

  private String joinPositionDeletes(String scanName) {
    dataColumns.addAll(List.of(TableColumn.FILE_PATH, TableColumn.ROW_POSITION));
    addDeleteScan(
        scanName,
        List.of(),
        List.of(
            TableColumn.of("file_path", DataType.TEXT), TableColumn.of("pos", DataType.BIGINT)));
    return """
     ANTI JOIN %1$s ON %1$s.file_path = data._file AND %1$s.pos = data._pos
    AND %1$s._file_sequence_number >= data._file_sequence_number
    """
        .formatted(scanName);
  }

  /** An upsert deletes its key at each change, so only the last deletion of a key is joined. */
  private String joinEqualityDeletes(String scanName, List<Integer> fieldIds) {
    List<TableColumn> keys =
        fieldIds.stream().map(version.getForeignDeletes()::getKeyColumn).toList();
    List<TableColumn> groupColumns =
        Stream.concat(keys.stream(), Stream.of(ForeignDeletes.PARTITION_KEY)).toList();
    dataColumns.addAll(groupColumns);
    addDeleteScan(scanName, fieldIds, groupColumns);
    String equalities =
        keys.stream()
            .map(key ->
                "%1$s.%2$s IS NOT DISTINCT FROM data.%2$s"
                    .formatted(scanName, QualifiedName.quoteIdentifier(key.name())))
            .collect(Collectors.joining(" AND "));
    return """
     ANTI JOIN (SELECT %2$s, max(_file_sequence_number) AS _file_sequence_number FROM %1$s GROUP BY %2$s) %1$s
    ON %3$s AND %1$s._file_sequence_number > data._file_sequence_number
    AND (%1$s._partition_key IS NULL OR %1$s._partition_key = data._partition_key)
    """
        .formatted(scanName, formatColumns(groupColumns, scanName), equalities);
  }

  private void addDeleteScan(String scanName, List<Integer> fieldIds, List<TableColumn> columns) {
    scansByName.put(
        scanName,
        new Relation.Scan(
            new ScanSource.IcebergDeletes(source, fieldIds),
            Stream.concat(columns.stream(), Stream.of(RowLineage.FILE_SEQUENCE_NUMBER)).toList()));
  }

  private static String formatColumns(List<TableColumn> columns, String scanName) {
    return columns.stream()
        .map(column -> scanName + "." + QualifiedName.quoteIdentifier(column.name()))
        .collect(Collectors.joining(", "));
  }

  @Override
  public Optional<Relation> findRelation(QualifiedName name) {
    return Optional.ofNullable(scansByName.get(name.name()));
  }

  @Override
  public Relation resolveFiles(String functionName, String pattern, Map<String, String> options) {
    throw new IllegalStateException("the query of an Iceberg table calls " + functionName);
  }
}

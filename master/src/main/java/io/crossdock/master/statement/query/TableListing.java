package io.crossdock.master.statement.query;

import com.google.common.base.Ascii;
import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.TableLayout;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.sql.Relation.Rows;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The relations {@code "table$suffix"}, which describe a table. */
enum TableListing {
  SNAPSHOTS,
  FILES,
  PARTITIONS,
  /** The result of SHOW CREATE, also for a view. */
  DEFINITION;

  static Optional<TableListing> findByName(String name) {
    return Stream.of(values()).filter(listing -> name.endsWith(listing.getSuffix())).findFirst();
  }

  String getSuffix() {
    return "$" + Ascii.toLowerCase(name());
  }

  Rows buildRows(Relation table, StatementScope scope) {
    if (table.metadataLocation() == null && this != DEFINITION) {
      table.checkKind(Relation.Kind.TABLE);
    }
    return switch (this) {
      case SNAPSHOTS -> new TableVersions(table, scope).buildListing();
      case FILES ->
          new Rows(
              listFields(new DataType.Field("file_path", DataType.TEXT)),
              streamPartitions(table, scope)
                  .flatMap(partition ->
                      partition.files().stream()
                          .map(file ->
                              buildRow(partition, ScalarValue.ofText(file.path()), List.of(file))))
                  .toList());
      case PARTITIONS ->
          new Rows(
              listFields(new DataType.Field("file_count", DataType.BIGINT)),
              streamPartitions(table, scope)
                  .map(partition ->
                      buildRow(
                          partition, new LongValue(partition.files().size()), partition.files()))
                  .toList());
      case DEFINITION -> ObjectDefinitions.describeRelation(table, scope);
    };
  }

  private static Stream<TableLayout.Partition> streamPartitions(
      Relation table, StatementScope scope) {
    return new TableLayout(scope.loadTable(table)).listPartitions().stream();
  }

  private static List<DataType.Field> listFields(DataType.Field detail) {
    return List.of(
        new DataType.Field("spec_id", DataType.INTEGER),
        new DataType.Field("partition", DataType.TEXT),
        detail,
        new DataType.Field("row_count", DataType.BIGINT),
        new DataType.Field("size_bytes", DataType.BIGINT));
  }

  private static List<ScalarValue> buildRow(
      TableLayout.Partition partition, ScalarValue detail, List<DataFileInfo> files) {
    return List.of(
        new LongValue(partition.specId()),
        ScalarValue.ofText(partition.name()),
        detail,
        new LongValue(files.stream().mapToLong(DataFileInfo::countLiveRows).sum()),
        new LongValue(files.stream().mapToLong(DataFileInfo::sizeBytes).sum()));
  }
}

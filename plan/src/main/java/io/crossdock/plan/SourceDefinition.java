package io.crossdock.plan;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code CREATE SOURCE}.
 *
 * @param eventTimeColumn the name of the column of the {@code WATERMARK} clause
 * @param options the {@code WITH} options, such as {@code bootstrap_servers} and {@code topic}
 * @param metadataColumns by column name
 * @param primaryKey empty unless the records are changes of rows
 */
public record SourceDefinition(
    String name,
    List<DataType.Field> columns,
    @Nullable String eventTimeColumn,
    long watermarkDelayMicros,
    Map<String, String> options,
    List<String> notNullColumns,
    Map<String, RecordField> metadataColumns,
    List<String> primaryKey) {
  /** The scan of a source with a primary key returns changes, which also have these columns. */
  public static final DataType.Field PARTITION = new DataType.Field("$partition", DataType.INTEGER);

  public static final DataType.Field OFFSET = new DataType.Field("$offset", DataType.BIGINT);
  public static final DataType.Field TIMESTAMP =
      new DataType.Field("$timestamp", DataType.TIMESTAMPTZ);
  public static final DataType.Field IS_DELETED = new DataType.Field("$deleted", DataType.BOOLEAN);

  public SourceDefinition {
    // A stored definition can lack these components.
    notNullColumns = requireNonNullElse(notNullColumns, List.of());
    metadataColumns = requireNonNullElse(metadataColumns, Map.of());
    primaryKey = requireNonNullElse(primaryKey, List.of());
  }

  /** Creates a source whose columns are all nullable. */
  public SourceDefinition(
      String name,
      List<DataType.Field> columns,
      @Nullable String eventTimeColumn,
      long watermarkDelayMicros,
      Map<String, String> options) {
    this(
        name,
        columns,
        eventTimeColumn,
        watermarkDelayMicros,
        options,
        List.of(),
        Map.of(),
        List.of());
  }

  public SourceDefinition withName(String newName) {
    return new SourceDefinition(
        newName,
        columns,
        eventTimeColumn,
        watermarkDelayMicros,
        options,
        notNullColumns,
        metadataColumns,
        primaryKey);
  }

  public SourceDefinition withOptions(Map<String, String> newOptions) {
    return new SourceDefinition(
        name,
        columns,
        eventTimeColumn,
        watermarkDelayMicros,
        newOptions,
        notNullColumns,
        metadataColumns,
        primaryKey);
  }

  public SourceDefinition withAddedColumn(
      DataType.Field column, boolean isNotNull, @Nullable RecordField metadata) {
    Map<String, RecordField> newMetadataColumns = new TreeMap<>(metadataColumns);
    if (metadata != null) {
      newMetadataColumns.put(column.name(), metadata);
    }
    return new SourceDefinition(
        name,
        Stream.concat(columns.stream(), Stream.of(column)).toList(),
        eventTimeColumn,
        watermarkDelayMicros,
        options,
        isNotNull
            ? Stream.concat(notNullColumns.stream(), Stream.of(column.name())).toList()
            : notNullColumns,
        newMetadataColumns,
        primaryKey);
  }

  public List<DataType.Field> listScanColumns() {
    return primaryKey.isEmpty()
        ? columns
        : Stream.concat(columns.stream(), Stream.of(PARTITION, OFFSET, TIMESTAMP, IS_DELETED))
            .toList();
  }
}

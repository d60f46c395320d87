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

  /**
   * The microseconds that {@link #TIMESTAMP} adds to the millisecond of a Debezium tombstone whose
   * reader has not seen its deletion. That time is an estimate, so a view keeps a stored deletion.
   */
  public static final int UNPAIRED_TOMBSTONE_RANK = -1;

  public static final DataType.Field IS_DELETED = new DataType.Field("$deleted", DataType.BOOLEAN);

  /**
   * An internal option, with which the changes also have {@link #POSITION} and {@link
   * #PARTITIONING}. A source of cluster version 4 lacks it, and so does the state of its views.
   */
  public static final String ORIGIN_COLUMNS = "origin_columns";

  /**
   * Increases with the position in the database's log of a Debezium change that has no record key
   * or has LogAppendTime; otherwise 0.
   */
  public static final DataType.Field POSITION = new DataType.Field("$position", DataType.BIGINT);

  /**
   * Identifies functions of the primary key that give the change's partition, or is 0 if none is
   * known. It has a bit of {@link #PARTITIONER_MASK} for each matching partitioner. The other bits
   * are a hash of the key's serialization format and the partition count.
   */
  public static final DataType.Field PARTITIONING =
      new DataType.Field("$partitioning", DataType.BIGINT);

  public static final long PARTITIONER_MASK = 3;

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

  /**
   * Returns true if two changes with these values of {@link #PARTITIONING} can have the same
   * primary key only in the same partition.
   */
  public static boolean hasCommonPartitioner(long partitioning, long otherPartitioning) {
    return ((partitioning ^ otherPartitioning) & ~PARTITIONER_MASK) == 0
        && (partitioning & otherPartitioning & PARTITIONER_MASK) != 0;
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
    if (primaryKey.isEmpty()) {
      return columns;
    }
    return Stream.of(
            columns,
            List.of(PARTITION, OFFSET, TIMESTAMP, IS_DELETED),
            hasOriginColumns() ? List.of(POSITION, PARTITIONING) : List.<DataType.Field>of())
        .flatMap(List::stream)
        .toList();
  }

  public boolean hasOriginColumns() {
    return options.containsKey(ORIGIN_COLUMNS);
  }
}

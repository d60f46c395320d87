package io.crossdock.plan.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where and how tasks write the data files of one table write.
 *
 * @param directory holds the files of this write only, so that an aborted write is one prefix
 *     delete
 * @param sortFields the order in which the plan supplies rows; the writer does not sort
 * @param rowGroupsPerSplit how scans will divide the files, for write-through; 0 means 1
 * @param partitionSpecId see {@link WrittenFile#partitionSpecId}
 */
public record WriteTarget(
    String directory,
    List<TableColumn> columns,
    List<PartitionField> partitionFields,
    List<SortField> sortFields,
    Compression compression,
    long targetFileSizeBytes,
    int rowGroupsPerSplit,
    @Nullable Integer partitionSpecId) {
  public static final long DEFAULT_FILE_SIZE_BYTES = 256L << 20;

  /** An Iceberg partition transform. */
  public enum Transform {
    IDENTITY,
    YEAR,
    MONTH,
    DAY,
    HOUR,
    BUCKET,
    TRUNCATE,
    VOID
  }

  /** The codec of the column chunks that compress well. */
  public enum Compression {
    NONE,
    ZSTD,
    LZ4,
    SNAPPY,
    GZIP
  }

  /**
   * One component of a partition key.
   *
   * @param parameter the bucket count of BUCKET, the width of TRUNCATE, otherwise 0
   */
  public record PartitionField(int columnIndex, Transform transform, int parameter) {}

  /** One component of the table's sort order. */
  public record SortField(int columnIndex, boolean descending, boolean nullsFirst) {}

  /** Creates a target in a table that has a split for each row group. */
  public WriteTarget(
      String directory,
      List<TableColumn> columns,
      List<PartitionField> partitionFields,
      List<SortField> sortFields,
      Compression compression,
      long targetFileSizeBytes) {
    this(
        directory, columns, partitionFields, sortFields, compression, targetFileSizeBytes, 1, null);
  }

  /** Returns an unpartitioned, unsorted target with the default codec and file size. */
  public static WriteTarget of(String directory, List<TableColumn> columns) {
    return new WriteTarget(
        directory, columns, List.of(), List.of(), Compression.ZSTD, DEFAULT_FILE_SIZE_BYTES);
  }

  /** Returns the target of a write that moves rows between files. */
  public WriteTarget withRowLineage() {
    return new WriteTarget(
        directory,
        RowLineage.appendColumns(columns),
        partitionFields,
        sortFields,
        compression,
        targetFileSizeBytes,
        rowGroupsPerSplit,
        partitionSpecId);
  }

  public WriteTarget withDirectory(String newDirectory) {
    return new WriteTarget(
        newDirectory,
        columns,
        partitionFields,
        sortFields,
        compression,
        targetFileSizeBytes,
        rowGroupsPerSplit,
        partitionSpecId);
  }
}

package io.crossdock.plan.table;

import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A durable, uncommitted data file.
 *
 * @param partitionValues the result of each partition transform of the target
 * @param splitOffsets the start of each row group
 * @param columns the metrics of the columns that are not nested
 * @param partitionSpecId the Iceberg partition spec of {@code partitionValues}. Null means the spec
 *     that the table had before any ALTER TABLE, as in a plan of 20858241
 */
public record WrittenFile(
    String path,
    long sizeBytes,
    long rowCount,
    List<ScalarValue> partitionValues,
    List<Long> splitOffsets,
    List<ColumnMetrics> columns,
    @Nullable Integer partitionSpecId) {
  /** Creates a file of the table's first partition spec. */
  public WrittenFile(
      String path,
      long sizeBytes,
      long rowCount,
      List<ScalarValue> partitionValues,
      List<Long> splitOffsets,
      List<ColumnMetrics> columns) {
    this(path, sizeBytes, rowCount, partitionValues, splitOffsets, columns, null);
  }

  /**
   * The statistics of one column of one file.
   *
   * @param lowerBound at most every value except NaN; NULL if unknown
   * @param upperBound at least every value except NaN; NULL if unknown
   * @param distinctSketch the registers of a {@link DistinctSketch}
   */
  public record ColumnMetrics(
      int fieldId,
      long sizeBytes,
      long nullCount,
      long nanCount,
      ScalarValue lowerBound,
      ScalarValue upperBound,
      byte[] distinctSketch) {
    ColumnMetrics withSketch(byte[] registers) {
      return new ColumnMetrics(
          fieldId, sizeBytes, nullCount, nanCount, lowerBound, upperBound, registers);
    }
  }

  WrittenFile withColumns(List<ColumnMetrics> newColumns) {
    return new WrittenFile(
        path, sizeBytes, rowCount, partitionValues, splitOffsets, newColumns, partitionSpecId);
  }
}

package io.crossdock.plan.table;

import org.jspecify.annotations.Nullable;

/**
 * The row groups of a Parquet file that start in {@code [startOffset, endOffset)}.
 *
 * @param contentVersion part of the key of cached file contents; 0 for a table's own files, which
 *     are immutable, and a hash that identifies the import for its registered or added files
 * @param rowCount an estimate, for sizing tasks
 */
public record FileSplit(
    String path,
    long fileSizeBytes,
    long contentVersion,
    long startOffset,
    long endOffset,
    long rowCount,
    @Nullable DeletionVectorLocation deletionVector,
    @Nullable FileProjection projection) {

  /** Returns a split of all rows of an immutable file that are not in {@code deletionVector}. */
  public static FileSplit ofFile(
      String path,
      long fileSizeBytes,
      long rowCount,
      @Nullable DeletionVectorLocation deletionVector) {
    return new FileSplit(path, fileSizeBytes, 0, 0, fileSizeBytes, rowCount, deletionVector, null);
  }
}

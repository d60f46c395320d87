package io.crossdock.plan.table;

import org.jspecify.annotations.Nullable;

/**
 * The row groups of a Parquet file that start in {@code [startOffset, endOffset)}.
 *
 * @param contentVersion part of the key of cached file contents; 0 for a table's own files, which
 *     are immutable, and a hash that identifies the import for its registered or added files
 * @param rowCount an estimate, for sizing tasks
 * @param firstRowId the id that the first row of the file inherits; see {@link RowLineage}
 * @param sequenceNumber the data sequence number of the file
 */
public record FileSplit(
    String path,
    long fileSizeBytes,
    long contentVersion,
    long startOffset,
    long endOffset,
    long rowCount,
    @Nullable DeletionVectorLocation deletionVector,
    @Nullable FileProjection projection,
    @Nullable Long firstRowId,
    @Nullable Long sequenceNumber,
    @Nullable SplitHint hint) {
  /** Creates a split without a hint. */
  public FileSplit(
      String path,
      long fileSizeBytes,
      long contentVersion,
      long startOffset,
      long endOffset,
      long rowCount,
      @Nullable DeletionVectorLocation deletionVector,
      @Nullable FileProjection projection,
      @Nullable Long firstRowId,
      @Nullable Long sequenceNumber) {
    this(
        path,
        fileSizeBytes,
        contentVersion,
        startOffset,
        endOffset,
        rowCount,
        deletionVector,
        projection,
        firstRowId,
        sequenceNumber,
        null);
  }

  /** Creates a split of a file without row lineage. */
  public FileSplit(
      String path,
      long fileSizeBytes,
      long contentVersion,
      long startOffset,
      long endOffset,
      long rowCount,
      @Nullable DeletionVectorLocation deletionVector,
      @Nullable FileProjection projection) {
    this(
        path,
        fileSizeBytes,
        contentVersion,
        startOffset,
        endOffset,
        rowCount,
        deletionVector,
        projection,
        null,
        null);
  }

  public FileSplit withHint(SplitHint newHint, long newRowCount) {
    return new FileSplit(
        path,
        fileSizeBytes,
        contentVersion,
        startOffset,
        endOffset,
        newRowCount,
        deletionVector,
        projection,
        firstRowId,
        sequenceNumber,
        newHint);
  }

  /** Returns the split of all row groups of this split's file. */
  public FileSplit extendToFile(long fileRowCount) {
    return new FileSplit(
        path,
        fileSizeBytes,
        contentVersion,
        0,
        fileSizeBytes,
        fileRowCount,
        deletionVector,
        projection,
        firstRowId,
        sequenceNumber);
  }

  public FileSplit withoutDeletionVector() {
    return new FileSplit(
        path,
        fileSizeBytes,
        contentVersion,
        startOffset,
        endOffset,
        rowCount,
        null,
        projection,
        firstRowId,
        sequenceNumber);
  }

  /** Returns a split of all rows of an immutable file that are not in {@code deletionVector}. */
  public static FileSplit ofFile(
      String path,
      long fileSizeBytes,
      long rowCount,
      @Nullable DeletionVectorLocation deletionVector) {
    return new FileSplit(path, fileSizeBytes, 0, 0, fileSizeBytes, rowCount, deletionVector, null);
  }
}

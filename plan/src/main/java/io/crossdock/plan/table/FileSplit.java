package io.crossdock.plan.table;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of a Parquet file that start in {@code [startOffset, endOffset)}.
 *
 * @param contentVersion part of the key of cached file contents; 0 for a table's own files, which
 *     are immutable, and a hash that identifies the import for its registered or added files
 * @param rowCount an estimate, for sizing tasks
 * @param firstRowId the id that the first row of the file inherits; see {@link RowLineage}
 * @param sequenceNumber the data sequence number of the file
 * @param rowGroupIndex that of the split's first row group, or of a text file's part. It selects
 *     only the shard, and is 0 in the stored plans of earlier releases
 * @param holderNames the workers whose exchange stores have the file until it is uploaded to {@code
 *     path}; empty for an uploaded file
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
    @Nullable SplitHint hint,
    int rowGroupIndex,
    List<String> holderNames) {
  public FileSplit {
    // A stored plan can lack the component.
    holderNames = Objects.requireNonNullElse(holderNames, List.of());
  }

  /** Creates a split without a hint, which starts an uploaded file. */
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
        null,
        0,
        List.of());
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

  /** Returns the hash of a row group, whose successor in the file has the next hash. */
  public static long computePlacementHash(String path, int rowGroupIndex) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(path).asLong() + rowGroupIndex;
  }

  public long getPlacementHash() {
    return computePlacementHash(path, rowGroupIndex);
  }

  public FileSplit withRowGroupIndex(int newIndex) {
    return new FileSplit(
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
        hint,
        newIndex,
        holderNames);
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
        newHint,
        rowGroupIndex,
        holderNames);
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
        sequenceNumber,
        null,
        0,
        holderNames);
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
        sequenceNumber,
        null,
        rowGroupIndex,
        holderNames);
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

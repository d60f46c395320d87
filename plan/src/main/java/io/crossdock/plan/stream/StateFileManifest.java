package io.crossdock.plan.stream;

import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.vector.VectorHasher;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's record of one segment of a view's state, whose rows are sorted by {@link StateKey}.
 *
 * @param keyGroupCount the view's number of key groups when {@code runNumber} was assigned
 * @param runNumber of two rows with equal keys, the one with the higher run number is current. The
 *     files of one run, store and key group do not overlap
 * @param firstKey the rows before it have expired or moved to another file
 * @param trimmedRowCount the number of those rows
 * @param supersededRowCount the number of rows that a newer run is known to replace
 * @param rowFiles at most one per table
 * @param hasStaleRows whether a restore must compute the rows again from the segment's states
 */
public record StateFileManifest(
    Segment segment,
    int keyGroupCount,
    long runNumber,
    StateKey firstKey,
    int trimmedRowCount,
    int supersededRowCount,
    List<RowFile> rowFiles,
    boolean hasStaleRows) {
  public StateFileManifest(
      Segment segment,
      int keyGroupCount,
      long runNumber,
      StateKey firstKey,
      int trimmedRowCount,
      int supersededRowCount,
      List<RowFile> rowFiles) {
    this(
        segment,
        keyGroupCount,
        runNumber,
        firstKey,
        trimmedRowCount,
        supersededRowCount,
        rowFiles,
        false);
  }

  public StateFileManifest withRowFiles(List<RowFile> newRowFiles) {
    return new StateFileManifest(
        segment,
        keyGroupCount,
        runNumber,
        firstKey,
        trimmedRowCount,
        supersededRowCount,
        newRowFiles,
        hasStaleRows);
  }

  public StateFileManifest withStaleRows() {
    return new StateFileManifest(
        segment,
        keyGroupCount,
        runNumber,
        firstKey,
        trimmedRowCount,
        supersededRowCount,
        rowFiles,
        true);
  }

  /**
   * The properties that never change.
   *
   * @param name unique within the job
   * @param storeIndex 0 for the groups, and {@code i + 1} for the distinct values of call {@code i}
   */
  public record Segment(
      String name,
      String blobLocation,
      int stageId,
      int storeIndex,
      long sizeBytes,
      int rowCount,
      StateKey lastKey,
      long minHash,
      long maxHash) {
    public Segment {
      // A stored record can lack the component.
      stageId = Math.max(stageId, 1);
    }

    /** Returns the first of {@code count} key groups that can have rows in the segment. */
    public int getFirstKeyGroup(int count) {
      return getKeyGroup(minHash, count);
    }

    public int getLastKeyGroup(int count) {
      return getKeyGroup(maxHash, count);
    }
  }

  /** The tables of a view. */
  public enum Table {
    DATA,
    ERRORS
  }

  /** A file of {@code table} that holds the rows of the segment's groups, and no others. */
  public record RowFile(
      Table table, String path, @Nullable DeletionVectorLocation deletionVector) {}

  /** Returns the key group of a {@link StateKey#hash}. */
  public static int getKeyGroup(long hash, int keyGroupCount) {
    return VectorHasher.getPartition(hash << StateKey.HASH_SHIFT, keyGroupCount);
  }
}

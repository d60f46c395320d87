package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateFileManifest.Segment;
import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.stream.StateKey;
import java.util.List;

/**
 * A sorted segment of state and the files with its groups' rows: the mutable form of a {@link
 * StateFileManifest}. Not thread-safe.
 */
final class StateFile {
  static final int ROW_PARTITION = 0;

  /** The partition that has the first key of each block of {@link #ROW_PARTITION}. */
  static final int INDEX_PARTITION = 1;

  /** The partition that has the {@link KeyFilter}, in a {@link RowStore} with lookups. */
  static final int FILTER_PARTITION = 2;

  /** The location of a group that {@code HAVING} rejects, and of a distinct value. */
  static final int NO_LOCATION = 0;

  private final Segment segment;
  private final List<RowFile> rowFiles;
  private final boolean hasStaleRows;
  private long runNumber;
  private StateKey firstKey;
  private int trimmedRowCount;
  private int supersededRowCount;

  StateFile(StateFileManifest manifest) {
    segment = manifest.segment();
    rowFiles = manifest.rowFiles().stream().map(RowFile::new).toList();
    hasStaleRows = manifest.hasStaleRows();
    runNumber = manifest.runNumber();
    firstKey = manifest.firstKey();
    trimmedRowCount = manifest.trimmedRowCount();
    supersededRowCount = manifest.supersededRowCount();
  }

  StateFileManifest toManifest(int keyGroupCount) {
    return new StateFileManifest(
        segment,
        keyGroupCount,
        runNumber,
        firstKey,
        trimmedRowCount,
        supersededRowCount,
        rowFiles.stream().map(RowFile::getManifest).toList());
  }

  /** Returns the stored form of a position in the row file of {@code table}. */
  static int encodeLocation(Table table, int position) {
    return table == Table.DATA ? position + 1 : -position - 1;
  }

  Segment getSegment() {
    return segment;
  }

  List<RowFile> getRowFiles() {
    return rowFiles;
  }

  /** Returns whether the restore must replace the file, so that no checkpoint contains it. */
  boolean hasStaleRows() {
    return hasStaleRows;
  }

  long getRunNumber() {
    return runNumber;
  }

  void setRunNumber(long number) {
    runNumber = number;
  }

  StateKey getFirstKey() {
    return firstKey;
  }

  /** Returns the exclusive upper bound of the keys. */
  StateKey getEndKey() {
    return segment.lastKey().getSuccessor();
  }

  /** Deletes the row at {@code location}, if any. Returns false if it was deleted already. */
  boolean deleteRow(int location) {
    // The row files are in the order of their tables.
    return location == NO_LOCATION
        || (location > 0 ? rowFiles.getFirst() : rowFiles.getLast())
            .deleteRow(Math.abs(location) - 1);
  }

  boolean hasUnwrittenDeletions() {
    return rowFiles.stream().anyMatch(RowFile::hasUnwrittenDeletions);
  }

  void addSupersededRows(int rowCount) {
    supersededRowCount += rowCount;
  }

  boolean isFullySuperseded() {
    return supersededRowCount == segment.rowCount();
  }

  void addTrimmedRows(int rowCount) {
    trimmedRowCount += rowCount;
  }

  boolean isTrimmed() {
    return trimmedRowCount > 0;
  }

  void setFirstKey(StateKey key) {
    firstKey = key;
  }

  /** Assumes that the superseded rows are spread evenly. */
  long estimateLiveBytes() {
    double rowCount = segment.rowCount();
    return (long)
        ((double) segment.sizeBytes()
            * (1 - trimmedRowCount / rowCount)
            * (1 - supersededRowCount / rowCount));
  }
}

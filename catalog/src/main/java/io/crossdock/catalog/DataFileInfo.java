package io.crossdock.catalog;

import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data file of a snapshot.
 *
 * @param rowCount includes the deleted rows
 */
public record DataFileInfo(
    String path,
    long sizeBytes,
    long rowCount,
    List<ScalarValue> partitionValues,
    @Nullable DeletionVectorLocation deletionVector,
    @Nullable Long firstRowId,
    @Nullable Long sequenceNumber) {
  public long countLiveRows() {
    return rowCount - (deletionVector == null ? 0 : deletionVector.deletedRowCount());
  }

  /** Returns a split of the rows that are not deleted. */
  public FileSplit toSplit() {
    return new FileSplit(
        path,
        sizeBytes,
        0,
        0,
        sizeBytes,
        rowCount,
        deletionVector,
        null,
        firstRowId,
        sequenceNumber);
  }
}

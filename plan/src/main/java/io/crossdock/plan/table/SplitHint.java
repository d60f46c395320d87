package io.crossdock.plan.table;

import java.util.Collections;
import java.util.List;

/** What derived data offers to one scan of a split. A scan that ignores it gives the same rows. */
public sealed interface SplitHint {
  /**
   * A Parquet file on a worker with the split's live rows and scanned columns, in another order.
   *
   * @param location {@code derived://HOLDER/ENTRY_ID/SOURCE_PATH}
   */
  record SortedCopy(String location, long sizeBytes) implements SplitHint {
    public static final String LOCATION_PREFIX = "derived://";

    public static SortedCopy ofEntry(
        String holderAddress, String entryId, String sourcePath, long sizeBytes) {
      return new SortedCopy(
          LOCATION_PREFIX + holderAddress + "/" + entryId + "/" + sourcePath, sizeBytes);
    }
  }

  /**
   * A Parquet file with the split's live rows that pass the scan's {@link
   * io.crossdock.plan.BucketFilter}, in their order. Only the scanning worker sets this hint.
   */
  record FilteredCopy(SortedCopy file) implements SplitHint {}

  /**
   * The only rows of the file that can pass the scan's filter.
   *
   * @param granules ascending row positions, divided by {@link #GRANULE_ROW_COUNT}
   */
  record CandidateRows(List<Integer> granules) implements SplitHint {
    public static final int GRANULE_ROW_COUNT = 8192;

    /** Returns whether one of the {@code rowCount} rows from {@code firstRow} is a candidate. */
    public boolean overlapsRows(long firstRow, long rowCount) {
      int index = Collections.binarySearch(granules, (int) (firstRow / GRANULE_ROW_COUNT));
      return index >= 0
          || (-index - 1 < granules.size()
              && (long) granules.get(-index - 1) * GRANULE_ROW_COUNT < firstRow + rowCount);
    }
  }
}

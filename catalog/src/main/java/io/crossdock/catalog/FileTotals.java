package io.crossdock.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The number and the total size of a set of files. */
record FileTotals(long fileCount, long sizeBytes) {
  private static final int MAX_STEP_COUNT = 500_000;

  /**
   * Returns whether a set with these totals exists that has one or more files of {@code sizes}, and
   * any of {@code otherSizes}. Also returns true if the search exceeds {@link #MAX_STEP_COUNT}.
   */
  boolean mayIncludeAny(List<Long> sizes, List<Long> otherSizes) {
    // What the remaining files must contribute to each subset that has a file of sizes.
    Set<FileTotals> remainders = new HashSet<>();
    long stepCount = 0;
    for (int index = 0; index < sizes.size() + otherSizes.size(); index++) {
      boolean isOther = index >= sizes.size();
      long size = isOther ? otherSizes.get(index - sizes.size()) : sizes.get(index);
      List<FileTotals> candidates = new ArrayList<>(remainders);
      if (!isOther) {
        candidates.add(this);
      }
      stepCount += candidates.size();
      if (stepCount > MAX_STEP_COUNT) {
        return true;
      }
      for (FileTotals totals : candidates) {
        if (totals.fileCount == 1 && totals.sizeBytes == size) {
          return true;
        } else if (totals.fileCount > 1 && totals.sizeBytes > size) {
          remainders.add(new FileTotals(totals.fileCount - 1, totals.sizeBytes - size));
        }
      }
    }
    return false;
  }
}

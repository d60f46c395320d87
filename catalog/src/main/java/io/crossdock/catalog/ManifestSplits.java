package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.scan.SplitBlock;
import io.crossdock.plan.scan.SplitSelection;
import io.crossdock.plan.table.DeletionVectorLocation;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The splits of all files of a manifest, and the deletion vectors that they were created with.
 * Immutable.
 *
 * @param block null if a file is outside the table's directory, so that each scan must verify it
 * @param firstSplitIndexes by file, and then the number of splits
 * @param deleteManifestPaths those of the last version that was found to have {@code
 *     vectorsByFileIndex}
 */
record ManifestSplits(
    @Nullable SplitBlock block,
    int[] firstSplitIndexes,
    Map<Integer, DeletionVectorLocation> vectorsByFileIndex,
    List<String> deleteManifestPaths) {
  private static final int PATH_BYTES = 160;
  private static final int VECTOR_BYTES = 250;

  /** A manifest, and the settings of a table version that the splits of its files depend on. */
  record Key(
      String manifestPath,
      String rootDirectory,
      @Nullable Long firstRowId,
      int rowGroupsPerSplit) {}

  /** Returns the splits of {@code fileIndexes}, or all if that is null. Requires a block. */
  SplitSelection selectFiles(@Nullable BitSet fileIndexes) {
    if (fileIndexes == null || fileIndexes.cardinality() == firstSplitIndexes.length - 1) {
      return new SplitSelection(requireNonNull(block), null);
    }
    BitSet indexes = new BitSet();
    fileIndexes.stream()
        .forEach(file -> indexes.set(firstSplitIndexes[file], firstSplitIndexes[file + 1]));
    return new SplitSelection(requireNonNull(block), indexes);
  }

  long estimateHeapBytes() {
    return (block == null ? 0 : (long) SplitBlock.BYTES_PER_SPLIT * block.getSplits().size())
        + (long) PATH_BYTES * firstSplitIndexes.length
        + (long) VECTOR_BYTES * vectorsByFileIndex.size();
  }
}

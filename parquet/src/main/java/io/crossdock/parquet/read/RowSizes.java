package io.crossdock.parquet.read;

import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;

/** Estimates the decoded size of the rows of a column chunk, without decompressing it. */
public final class RowSizes {
  /** The levels of an entry of a nested field, and two copies of its fixed-width part. */
  private static final int NESTED_ENTRY_BYTES = 24;

  private RowSizes() {}

  /**
   * Returns the mean size of a row in the page of {@code runs} where that is largest, or 0 if a
   * batch of any rows of the chunk is small.
   */
  public static long estimateMaxRowBytes(
      LeafColumn leaf, ColumnMetaData chunk, int rowCount, List<PageRun> runs, boolean isNested) {
    // A flat column keeps its dictionary, so its decoded strings are no larger than its pages.
    boolean isBytes = leaf.type().getPhysicalType() == PhysicalType.BYTES;
    if (!isNested && (!isBytes || chunk.total_uncompressed_size <= 2L * RowBatch.MAX_BYTES)) {
      return 0;
    }
    PageReader pages = new PageReader(leaf, leaf.type());
    pages.openChunk(chunk, runs);
    long entryBytes = 0;
    while (isBytes && pages.advancePage()) {
      entryBytes = Math.max(entryBytes, pages.estimateEntryBytes());
    }
    return (entryBytes + (isNested ? NESTED_ENTRY_BYTES : 0))
        * Math.ceilDiv(chunk.num_values, rowCount);
  }
}

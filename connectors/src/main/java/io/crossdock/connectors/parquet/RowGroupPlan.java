package io.crossdock.connectors.parquet;

import com.google.common.collect.Lists;
import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.Section;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.read.PageRun;
import io.crossdock.parquet.read.RowSizes;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * What a scan reads of one row group, and from where. {@link RowGroupPlanner} fills it, partly on
 * I/O threads; the task's thread uses it once {@link #readiness} is complete.
 */
final class RowGroupPlan {
  /** The cache key of a column chunk, as the SQL type that it was decoded to. */
  record ColumnKey(Blob file, int rowGroupIndex, int leafIndex, DataType type)
      implements FileCache.BlobKey {}

  final ScanFile file;
  final Section section;
  final RowGroupMetadata rowGroup;

  /** The steps that the statistics of the row group do not decide. */
  final List<FilterStep> steps;

  /** The scan columns that the steps or the outputs use. */
  final BitSet usedColumns = new BitSet();

  /** The blocks of {@link RowBatch#MAX_ROW_COUNT} rows that can have matching rows. */
  final BitSet blocks = new BitSet();

  final Map<Integer, CachedColumn> cachedColumns = new HashMap<>();

  /** The columns to decode whole and add to the cache, by index. */
  final Map<Integer, ColumnKey> admittedColumns = new HashMap<>();

  /** The other stored columns, which are decoded only for the rows that need them. */
  final List<Integer> streamedColumns = new ArrayList<>();

  final Map<LeafColumn, List<PageRun>> pageRuns = new HashMap<>();

  /** The arrays of {@link #pageRuns} that the scan reuses. */
  final List<byte[]> pageArrays = new ArrayList<>();

  /** An upper bound on the bytes to read. */
  long readBytes;

  CompletableFuture<?> readiness = CompletableFuture.completedFuture(null);

  /** Whether the pages are read only when the scan reaches the row group. */
  boolean isDeferred;

  private Map<LeafColumn, List<ByteRange>> rangesByLeaf = Map.of();
  private final List<ByteRange> sortedRanges = new ArrayList<>();

  RowGroupPlan(ScanFile file, Section section, RowGroupMetadata rowGroup, List<FilterStep> steps) {
    this.file = file;
    this.section = section;
    this.rowGroup = rowGroup;
    this.steps = steps;
    blocks.set(0, getBlockCount());
    SplitHint.CandidateRows candidates = file.findCandidateRows();
    for (int block = 0; candidates != null && block < getBlockCount(); block++) {
      blocks.set(
          block,
          candidates.overlapsRows(
              rowGroup.firstRow() + (long) block * RowBatch.MAX_ROW_COUNT,
              getBlockRowCount(block)));
    }
  }

  void setPageRanges(Map<LeafColumn, List<ByteRange>> ranges) {
    rangesByLeaf = ranges;
    ranges.values().forEach(sortedRanges::addAll);
    sortedRanges.sort(Comparator.comparingLong(ByteRange::offset));
  }

  List<ByteRange> getSortedRanges() {
    return sortedRanges;
  }

  void setPageRuns(Map<ByteRange, PageRun> runs) {
    rangesByLeaf.forEach((leaf, ranges) ->
        pageRuns.put(
            leaf, Lists.transform(ranges, range -> Objects.requireNonNull(runs.get(range)))));
  }

  /** Returns how many rows of the columns that are not cached fit in a batch once decoded. */
  int estimateRowsPerBatch() {
    long rowBytes = 1;
    for (int index : streamedColumns) {
      ParquetField field = Objects.requireNonNull(file.findField(index));
      for (LeafColumn leaf : field.getLeaves()) {
        rowBytes +=
            RowSizes.estimateMaxRowBytes(
                leaf,
                rowGroup.getChunk(leaf),
                rowGroup.rowCount(),
                pageRuns.getOrDefault(leaf, List.of()),
                field.type().isNested());
      }
    }
    return Math.clamp(RowBatch.MAX_BYTES / Math.max(1, rowBytes), 1, RowBatch.MAX_ROW_COUNT);
  }

  int getBlockCount() {
    return Math.ceilDiv(rowGroup.rowCount(), RowBatch.MAX_ROW_COUNT);
  }

  int getBlockRowCount(int block) {
    return Math.min(RowBatch.MAX_ROW_COUNT, rowGroup.rowCount() - block * RowBatch.MAX_ROW_COUNT);
  }
}

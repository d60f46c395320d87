package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Section;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.format.PlainValues;
import io.crossdock.parquet.format.XxHash64;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.pruning.PageIndex;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.pruning.StatisticsFilter.EqualityConstraint;
import io.crossdock.parquet.pruning.StatisticsFilter.Match;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.Counter;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a row group to the bytes that a scan needs, from the cheapest test to the most expensive:
 * chunk statistics, the column cache, Bloom filters, and the page index.
 */
final class RowGroupPlanner {
  /** With more values, a Bloom filter nearly always gives a false positive. */
  private static final int MAX_BLOOM_VALUE_COUNT = 32;

  private static final int MAX_BLOOM_FILTER_BYTES = 8 << 20;

  /** Below this size, the request for the page index costs more than it can save. */
  private static final int MIN_LOCAL_PAGE_PRUNING_BYTES = 64 << 10;

  private static final int MIN_REMOTE_PAGE_PRUNING_BYTES = 2 << 20;

  /** Disables the column cache as the value of {@code minRequestCount}. */
  static final int NEVER_ADMIT = Integer.MAX_VALUE;

  private static final Counter HIT_COUNT = Counter.forName("column_cache_hit_count");
  private static final Counter MISS_COUNT = Counter.forName("column_cache_miss_count");

  private final List<ScanColumn> columns;
  private final int[] outputIndexes;
  private final List<FilterStep> steps;
  private final FileLoader loader;
  private final FileCache cache;
  private final int minRequestCount;
  private final boolean isReplicated;
  private @Nullable Section currentSection;
  private boolean expectsRescan;

  /** A column chunk enters the cache from its {@code minRequestCount}-th recent request on. */
  RowGroupPlanner(
      List<ScanColumn> columns,
      int[] outputIndexes,
      List<FilterStep> steps,
      FileLoader loader,
      FileCache cache,
      int minRequestCount,
      boolean isReplicated) {
    this.isReplicated = isReplicated;
    this.columns = columns;
    this.outputIndexes = outputIndexes;
    this.steps = steps;
    this.loader = loader;
    this.cache = cache;
    this.minRequestCount = minRequestCount;
  }

  /**
   * Returns null if the statistics exclude the row group, and otherwise starts its reads. The row
   * groups of one {@code section} are planned consecutively.
   */
  @Nullable RowGroupPlan planRowGroup(ScanFile file, Section section, RowGroupMetadata rowGroup) {
    List<FilterStep> remainingSteps = new ArrayList<>();
    Map<Integer, ColumnBounds> bounds = new HashMap<>();
    for (FilterStep step : steps) {
      step.updateBound();
      Match match =
          step.evaluateBounds(
              index -> bounds.computeIfAbsent(index, _ -> file.getChunkBounds(rowGroup, index)));
      if (match == Match.NONE || rejectsPath(step, file)) {
        return null;
      }
      if (match == Match.SOME && !file.isFilteredBy(step.getPredicate())) {
        remainingSteps.add(step);
      }
    }
    if (!section.equals(currentSection)) {
      currentSection = section;
      expectsRescan = loader.recordScan(section);
    }
    RowGroupPlan plan =
        new RowGroupPlan(
            file, isReplicated ? section.asShared() : section, rowGroup, remainingSteps);
    for (int index : outputIndexes) {
      plan.usedColumns.set(index);
    }
    for (FilterStep step : remainingSteps) {
      for (int index : step.columnIndexes) {
        plan.usedColumns.set(index);
      }
    }
    plan.usedColumns.stream().forEach(index -> chooseSource(plan, index));

    plan.readiness =
        testBloomFilters(plan)
            .thenCompose(mayMatch -> {
              if (!mayMatch) {
                plan.blocks.clear();
              }
              return mayMatch ? pruneAndReadPages(plan) : readPages(plan, PageIndex.EMPTY);
            });
    return plan;
  }

  private CompletableFuture<Void> pruneAndReadPages(RowGroupPlan plan) {
    List<FilterStep> pruningSteps =
        plan.steps.stream().filter(FilterStep::requestPagePruning).toList();
    if (!usesPageIndex(plan, pruningSteps)) {
      return readPages(plan, PageIndex.EMPTY);
    }
    return plan.file
        .loadPageIndex(loader)
        .thenCompose(pageIndex -> {
          if (pageIndex != PageIndex.EMPTY) {
            pruneBlocks(plan, pruningSteps, pageIndex);
          }
          return readPages(plan, pageIndex);
        });
  }

  private boolean rejectsPath(FilterStep step, ScanFile file) {
    if (step.columnIndexes.length != 1
        || !columns.get(step.columnIndexes[0]).source().equals(TableColumn.FILE_PATH)) {
      return false;
    }
    ConstantVector path =
        ConstantVector.of(DataType.TEXT, file.getConstant(TableColumn.FILE_PATH), 1);
    return step.selectRows(RowBatch.of(1, path), new int[1]) == 0;
  }

  private void chooseSource(RowGroupPlan plan, int columnIndex) {
    ParquetField field = plan.file.findField(columnIndex);
    if (field == null) {
      return;
    }
    LeafColumn leaf = field.leaf();
    boolean isAdmitted = false;
    if (leaf != null && minRequestCount != NEVER_ADMIT) {
      RowGroupPlan.ColumnKey key =
          new RowGroupPlan.ColumnKey(
              plan.file.key, plan.rowGroup.index(), leaf.index(), getType(columnIndex));
      CachedColumn cached = cache.findValue(key, CachedColumn.class);
      (cached == null ? MISS_COUNT : HIT_COUNT).add(1);
      if (cached != null) {
        plan.cachedColumns.put(columnIndex, cached);
        return;
      }
      long estimatedBytes =
          plan.rowGroup.getChunk(leaf).total_uncompressed_size + 4L * plan.rowGroup.rowCount();
      // Transcoding is wasted on a stolen split, on a table that is read only once, and on the
      // rows that a top-N skips.
      boolean hasBound = plan.steps.stream().anyMatch(FilterStep::hasBoundValue);
      int requiredCount =
          (expectsRescan || isReplicated) && !hasBound ? minRequestCount : minRequestCount + 1;
      isAdmitted =
          plan.file.findCandidateRows() == null
              && cache.shouldAdmit(key, estimatedBytes, requiredCount);
      if (isAdmitted) {
        plan.admittedColumns.put(columnIndex, key);
      }
    }
    if (!isAdmitted) {
      plan.streamedColumns.add(columnIndex);
    }
    field
        .getLeaves()
        .forEach(stored -> plan.readBytes += plan.rowGroup.getChunk(stored).total_compressed_size);
  }

  private DataType getType(int columnIndex) {
    return columns.get(columnIndex).source().type();
  }

  /** Gives false if a Bloom filter has none of the values that an equality requires. */
  private CompletableFuture<Boolean> testBloomFilters(RowGroupPlan plan) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (FilterStep step : plan.steps) {
      EqualityConstraint constraint = StatisticsFilter.findEqualityConstraint(step.getPredicate());
      LeafColumn leaf = constraint == null ? null : plan.file.findLeaf(step.columnIndexes[0]);
      if (constraint == null
          || leaf == null
          || constraint.values().size() > MAX_BLOOM_VALUE_COUNT
          || !hasUniqueEncoding(leaf, constraint.column().type())) {
        continue;
      }
      ColumnMetaData chunk = plan.rowGroup.getChunk(leaf);
      if (chunk.bloom_filter_offset > 0
          && chunk.bloom_filter_length > 0
          && chunk.bloom_filter_length <= MAX_BLOOM_FILTER_BYTES) {
        result =
            result.thenCombine(
                loader.testBloomFilter(
                    plan.section,
                    chunk,
                    constraint.values().stream().map(value -> hashValue(leaf, value)).toList()),
                Boolean::logicalAnd);
      }
    }
    return result;
  }

  /**
   * Returns true if equal values of the SQL type have equal stored bytes, which can be computed.
   */
  private static boolean hasUniqueEncoding(LeafColumn leaf, DataType type) {
    if ((leaf.representation() != LeafColumn.Representation.STANDARD
            && leaf.representation() != LeafColumn.Representation.NARROW_UNSIGNED)
        || leaf.calendar() != null
        || leaf.requiresNumberCast(type)) {
      return false;
    }
    return leaf.storageType() == Type.INT32
        || leaf.storageType() == Type.INT64
        || type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.BYTEA
        || type.kind() == TypeKind.UUID;
  }

  private static long hashValue(LeafColumn leaf, ScalarValue value) {
    byte[] bytes = PlainValues.encodeValue(leaf, value);
    return XxHash64.hashBytes(bytes, 0, bytes.length);
  }

  private static boolean usesPageIndex(RowGroupPlan plan, List<FilterStep> pruningSteps) {
    if (plan.file.findCandidateRows() != null) {
      return !plan.streamedColumns.isEmpty();
    }
    if (plan.streamedColumns.isEmpty()
        || plan.readBytes
            < (plan.file.key.isRemote()
                ? MIN_REMOTE_PAGE_PRUNING_BYTES
                : MIN_LOCAL_PAGE_PRUNING_BYTES)
        || plan.getBlockCount() < 2) {
      return false;
    }
    for (FilterStep step : pruningSteps) {
      for (int index : step.columnIndexes) {
        LeafColumn leaf = plan.file.findLeaf(index);
        if (leaf != null && plan.rowGroup.chunks().get(leaf.index()).column_index_length > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void pruneBlocks(RowGroupPlan plan, List<FilterStep> pruningSteps, PageIndex pageIndex) {
    Map<Integer, @Nullable List<ColumnBounds>> blockBounds = new HashMap<>();
    for (FilterStep step : pruningSteps) {
      for (int index : step.columnIndexes) {
        LeafColumn leaf = plan.file.findLeaf(index);
        if (leaf != null && !blockBounds.containsKey(index)) {
          blockBounds.put(
              index,
              pageIndex.findBlockBounds(
                  plan.rowGroup, leaf, getType(index), plan.file.footer.hasColumnOrders()));
        }
      }
      for (int block : plan.blocks.stream().toArray()) {
        Match match =
            step.evaluateBounds(index -> {
              List<ColumnBounds> bounds = blockBounds.get(index);
              return bounds == null ? ColumnBounds.UNKNOWN : bounds.get(block);
            });
        if (match == Match.NONE) {
          plan.blocks.clear(block);
          step.recordPrunedPage();
        }
      }
    }
  }

  private CompletableFuture<Void> readPages(RowGroupPlan plan, PageIndex pageIndex) {
    if (plan.blocks.isEmpty() || plan.readBytes == 0) {
      return CompletableFuture.completedFuture(null);
    }
    boolean isPruned = plan.blocks.cardinality() < plan.getBlockCount();
    Map<LeafColumn, List<ByteRange>> ranges = new HashMap<>();
    for (int index : plan.streamedColumns) {
      ParquetField field = Objects.requireNonNull(plan.file.findField(index));
      for (LeafColumn leaf : field.getLeaves()) {
        ranges.put(
            leaf,
            isPruned && field.leaf() != null
                ? pageIndex.selectPages(plan.rowGroup, leaf, plan.blocks)
                : List.of(ByteRange.ofChunk(plan.rowGroup.getChunk(leaf))));
      }
    }
    for (int index : plan.admittedColumns.keySet()) {
      LeafColumn leaf = Objects.requireNonNull(plan.file.findLeaf(index));
      ranges.put(leaf, List.of(ByteRange.ofChunk(plan.rowGroup.getChunk(leaf))));
    }
    plan.setPageRanges(ranges);
    return loader.requestPages(plan);
  }
}

package io.crossdock.execution.sort;

import com.google.common.primitives.Ints;
import io.crossdock.execution.hash.ColumnStore;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link PartitionSorter} in memory. A hash table numbers the partitions and a
 * counting sort groups the rows, so partition keys are never compared and no runs are merged. After
 * the last addition, the rows are read once, either sorted or unsorted.
 */
final class PartitionBuffer {
  private static final int MAX_ORDERED_PARTITION_COUNT = 1 << 12;
  private static final int ROWS_PER_STEP = 1 << 16;

  /** The grouped rows, and for one large partition its rows and the sorter's words. */
  private static final int SCRATCH_BYTES_PER_ROW = 16;

  private static final Column PARTITION_ID = new Column(-1, "partition_id", DataType.INTEGER);

  private final int columnCount;
  private final int[] keyIndexes;
  private final GroupTable partitions;

  /** The input columns that {@link #stores} has. The others are keys of {@link #partitions}. */
  private final int[] storedIndexes;

  private final List<ColumnStore> stores;
  private final List<FlatVector> flatOutputs;
  private final List<DictionaryVector> dictionaryOutputs;
  private int storedRowCount;

  /** The stored columns and the partition ids, once the sort has started. */
  private final List<FlatVector> sortedColumns = new ArrayList<>();

  private final IntVector partitionIds = new IntVector(DataType.INTEGER);
  private final BatchSorter sorter;
  private final BatchSorter keySorter;
  private final RowSelector selector;
  private final RowOrder inputOrder;
  private final @Nullable RankFilter rankFilter;

  /** With a {@link #rankFilter}, the sort key prefix of each row. */
  private final LongVector prefixes = new LongVector(DataType.BIGINT);

  private final IntVector batchIds = new IntVector(DataType.INTEGER);
  private final LongVector batchPrefixes = new LongVector(DataType.BIGINT);
  private final int[] batchRows = new int[RowBatch.MAX_ROW_COUNT];

  // The counting sort. A partition's ordinal is its position in the output.
  private int[] idsByOrdinal = new int[0];
  private int[] ordinalsById = new int[0];
  private int[] endsByOrdinal = new int[0];
  private int[] groupedRows = new int[0];
  private int countedRowCount;
  private int placedRowCount;
  private int nextOrdinal;

  /** The rows of the consecutive partitions that are being sorted or returned. */
  private int[] chunkRows = new int[0];

  private int readOffset;

  PartitionBuffer(PlanNode.Window node, boolean breaksTies, @Nullable RankBound bound) {
    List<Column> columns = node.input().getOutputColumns();
    List<Column> keys = node.partitionKeys();
    keyIndexes = ColumnLayout.getIndexes(columns, keys);
    partitions = new GroupTable(ColumnLayout.getTypes(keys));
    storedIndexes =
        IntStream.range(0, columns.size())
            .filter(i -> !Ints.contains(keyIndexes, i) || !columns.get(i).type().hasByteOrder())
            .toArray();
    List<Column> storedColumns =
        new ArrayList<>(Arrays.stream(storedIndexes).mapToObj(columns::get).toList());
    List<DataType> storedTypes = ColumnLayout.getTypes(storedColumns);
    stores = storedTypes.stream().map(ColumnStore::new).toList();
    flatOutputs = storedTypes.stream().map(FlatVector::create).toList();
    dictionaryOutputs = storedTypes.stream().map(DictionaryVector::new).toList();
    storedColumns.add(PARTITION_ID);
    List<SortKey> sortKeys =
        Stream.concat(Stream.of(SortKey.ofAscending(PARTITION_ID)), node.sortKeys().stream())
            .filter(key -> ColumnLayout.findIndex(storedColumns, key.column()) >= 0)
            .toList();
    sorter = new BatchSorter(RowOrder.of(storedColumns, sortKeys, breaksTies));
    keySorter = new BatchSorter(keys, keys.stream().map(SortKey::ofAscending).toList());
    selector = new RowSelector(ColumnLayout.getTypes(columns));
    columnCount = columns.size();
    inputOrder = RowOrder.of(columns, node.sortKeys(), false);
    rankFilter =
        bound == null || bound.maxRank() > RankFilter.MAX_RANK ? null : new RankFilter(bound);
  }

  void addRows(RowBatch batch) {
    int rowCount = batch.rowCount();

    batchIds.reset(rowCount);
    int[] ids = batchIds.getValues();
    partitions.addRows(batch.selectColumns(keyIndexes).columns(), rowCount, ids);
    if (rankFilter == null) {
      storeRows(batch);
      partitionIds.appendRange(batchIds, 0, rowCount);
      return;
    }
    batchPrefixes.reset(rowCount);
    long[] rowPrefixes = batchPrefixes.getValues();
    inputOrder.computePrefixes(batch, rowPrefixes);
    rankFilter.ensurePartitionCount(partitions.getGroupCount());
    for (int row = 0; row < rowCount; row++) {
      rankFilter.addRow(ids[row], rowPrefixes[row]);
    }
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      batchRows[count] = row;
      count += rankFilter.acceptsRow(ids[row], rowPrefixes[row]) ? 1 : 0;
    }
    storeRows(selector.selectRows(batch, batchRows, count));
    partitionIds.appendRows(batchIds, batchRows, 0, count);
    prefixes.appendRows(batchPrefixes, batchRows, 0, count);
  }

  private void storeRows(RowBatch batch) {
    for (int i = 0; i < storedIndexes.length; i++) {
      stores.get(i).appendRows(batch.getColumn(storedIndexes[i]), batch.rowCount());
    }
    storedRowCount += batch.rowCount();
  }

  long getRequiredBytes() {
    // An array exists twice while it grows.
    return (stores.stream().mapToLong(ColumnStore::getBytesWithFlatView).sum()
                + partitions.getRetainedBytes()
                + partitionIds.getRetainedBytes()
                + prefixes.getRetainedBytes())
            * 5
            / 3
        + ((long) storedRowCount + partitions.getGroupCount()) * SCRATCH_BYTES_PER_ROW
        + (rankFilter == null ? 0 : rankFilter.getRetainedBytes());
  }

  /** Returns null after the last row. */
  @Nullable RowBatch pollUnsortedRows() {
    int count = Math.min(batchRows.length, storedRowCount - readOffset);
    Arrays.setAll(batchRows, i -> readOffset + i);
    return count == 0 ? null : readRows(count);
  }

  /** Returns the next rows, or null after a step of the sort. */
  @Nullable RowBatch pollSortedRows() {
    if (countedRowCount < storedRowCount) {
      countRows();
    } else if (placedRowCount < storedRowCount) {
      placeRows();
    } else if (!sorter.isFinished()) {
      sorter.runStep();
    } else if (readOffset < chunkRows.length) {
      int count = Math.min(batchRows.length, chunkRows.length - readOffset);
      System.arraycopy(chunkRows, readOffset, batchRows, 0, count);
      return readRows(count);
    } else if (!isExhausted()) {
      startNextChunk();
    }
    return null;
  }

  boolean isExhausted() {
    return nextOrdinal == partitions.getGroupCount() && readOffset == chunkRows.length;
  }

  /** Also replaces each row's partition id by its ordinal, or by -1 if the row is dropped. */
  private void countRows() {
    if (countedRowCount == 0) {
      orderPartitions();
      stores.forEach(store -> sortedColumns.add(store.createFlatView()));
      sortedColumns.add(partitionIds);
    }
    int[] ids = partitionIds.getValues();
    int end = Math.min(storedRowCount, countedRowCount + ROWS_PER_STEP);
    for (int row = countedRowCount; row < end; row++) {
      if (rankFilter == null || rankFilter.acceptsRow(ids[row], prefixes.getValues()[row])) {
        ids[row] = ordinalsById[ids[row]];
        endsByOrdinal[ids[row]]++;
      } else {
        ids[row] = -1;
      }
    }
    countedRowCount = end;
  }

  private void orderPartitions() {
    int count = partitions.getGroupCount();
    idsByOrdinal =
        count <= MAX_ORDERED_PARTITION_COUNT
            ? keySorter.sortRows(partitions.getKeys(), count)
            : IntStream.range(0, count).toArray();
    ordinalsById = new int[count];
    endsByOrdinal = new int[count];
    for (int ordinal = 0; ordinal < count; ordinal++) {
      ordinalsById[idsByOrdinal[ordinal]] = ordinal;
    }
  }

  /** The first step turns the counts into starts, which placing the rows advances to ends. */
  private void placeRows() {
    if (placedRowCount == 0) {
      int start = 0;
      for (int ordinal = 0; ordinal < endsByOrdinal.length; ordinal++) {
        int count = endsByOrdinal[ordinal];
        endsByOrdinal[ordinal] = start;
        start += count;
      }
      groupedRows = new int[start];
    }
    int[] ordinals = partitionIds.getValues();
    int end = Math.min(storedRowCount, placedRowCount + ROWS_PER_STEP);
    for (int row = placedRowCount; row < end; row++) {
      if (ordinals[row] >= 0) {
        groupedRows[endsByOrdinal[ordinals[row]]++] = row;
      }
    }
    placedRowCount = end;
  }

  /** A chunk is one partition, or as many as fit in a batch. */
  private void startNextChunk() {
    int start = nextOrdinal == 0 ? 0 : endsByOrdinal[nextOrdinal - 1];
    do {
      nextOrdinal++;
    } while (nextOrdinal < endsByOrdinal.length
        && endsByOrdinal[nextOrdinal] - start <= RowBatch.MAX_ROW_COUNT);
    chunkRows = Arrays.copyOfRange(groupedRows, start, endsByOrdinal[nextOrdinal - 1]);
    readOffset = 0;
    sorter.startSort(new RowBatch(sortedColumns, storedRowCount), chunkRows, chunkRows.length);
  }

  /**
   * Returns as many of the first {@code count} of {@link #batchRows} as are small enough to copy.
   */
  private RowBatch readRows(int count) {
    RowBatch batch = selectRows(count);
    int rowCount = batch.countRowsWithin(0, RowBatch.MAX_BYTES);
    readOffset += rowCount;
    return rowCount == count ? batch : selectRows(rowCount);
  }

  private RowBatch selectRows(int rowCount) {
    batchIds.reset(rowCount);
    int[] ids = batchIds.getValues();
    for (int i = 0; storedIndexes.length < columnCount && i < rowCount; i++) {
      int value = partitionIds.getValues()[batchRows[i]];
      ids[i] = countedRowCount == 0 ? value : idsByOrdinal[value];
    }
    ColumnVector[] output = new ColumnVector[columnCount];
    for (int i = 0; i < columnCount; i++) {
      int storedIndex = Ints.indexOf(storedIndexes, i);
      output[i] =
          storedIndex >= 0
              ? stores
                  .get(storedIndex)
                  .gatherRows(
                      batchRows,
                      rowCount,
                      flatOutputs.get(storedIndex),
                      dictionaryOutputs.get(storedIndex))
              : selector.selectRows(
                  i, partitions.getKeyColumn(Ints.indexOf(keyIndexes, i)), ids, rowCount);
    }
    return RowBatch.of(rowCount, output);
  }
}

package io.crossdock.execution.state;

import com.google.common.primitives.Ints;
import io.crossdock.execution.sort.BatchSorter;
import io.crossdock.execution.sort.SortTerm;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A multiset of rows with signed weights, in memory. <i>Consolidation</i> sorts the rows by their
 * {@link StateKey}, adds the weights of identical rows, and omits those whose sum is 0. Not
 * thread-safe.
 */
final class WeightedRows {
  private final RowLayout layout;
  private final int columnCount;
  private final int[] keyIndexes;
  private final int[] otherIndexes;
  private final int[] jsonIndexes;
  private final VectorHasher keyHasher = new VectorHasher();
  private final VectorHasher otherHasher = new VectorHasher();
  private final LongVector keyHashes = new LongVector(DataType.BIGINT);
  private final LongVector otherHashes = new LongVector(DataType.BIGINT);
  private final RowSelector selector;
  private final BatchSorter sorter = new BatchSorter(KeyVector.COLUMNS, List.of());

  /** The stored columns without the location. */
  private final RowBuffer buffer;

  private int[] sortedRows = new int[0];
  private long maxAddedBytes;

  /** By key hash, the size of the first {@link #measuredRowCount} rows. */
  private Map<Long, Long> keyBytes = new HashMap<>();

  private int measuredRowCount;

  WeightedRows(RowLayout layout) {
    this.layout = layout;
    columnCount = layout.types().size();
    keyIndexes = Ints.toArray(layout.keyIndexes());
    otherIndexes =
        KeyedInput.listHashableIndexes(layout.types()).stream()
            .filter(index -> !layout.keyIndexes().contains(index))
            .mapToInt(Integer::intValue)
            .toArray();
    jsonIndexes =
        IntStream.range(0, columnCount)
            .filter(index -> layout.types().get(index).containsType(DataType::isJson))
            .toArray();
    List<DataType> types = layout.getStoredTypes().subList(0, columnCount + 3);
    buffer = new RowBuffer(types);
    selector = new RowSelector(types);
  }

  static ColumnVector createConstant(long value, int rowCount) {
    return ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(value), rowCount);
  }

  /** Adds the leading columns of rows whose last column is their weight. */
  void addChanges(RowBatch changes) {
    addRows(changes, changes.columns().getLast());
  }

  /** Adds the leading columns of {@code rows}. */
  void addRows(RowBatch rows, long weight) {
    addRows(rows, createConstant(weight, rows.rowCount()));
  }

  /**
   * Adds rows that are never retracted, so that their hash need not cover their values. Consecutive
   * numbers from {@code firstNumber} replace that part, so the rows of a key stay in the order of
   * the buffer, and are read with few cache misses.
   */
  void addNumberedRows(RowBatch rows, long firstNumber) {
    otherHashes.reset(rows.rowCount());
    long[] numbers = otherHashes.getValues();
    for (int row = 0; row < rows.rowCount(); row++) {
      numbers[row] = firstNumber + row;
    }
    appendRows(rows, createConstant(1, rows.rowCount()));
  }

  private void addRows(RowBatch rows, ColumnVector weights) {
    otherHashes.reset(rows.rowCount());
    otherHasher.hashRows(
        rows.selectColumns(otherIndexes).columns(), rows.rowCount(), otherHashes.getValues());
    long[] hashes = otherHashes.getValues();
    for (int index : jsonIndexes) {
      ColumnVector column = rows.getColumn(index);
      for (int row = 0; row < rows.rowCount(); row++) {
        hashes[row] =
            VectorHasher.combineHash(
                hashes[row], RowIdentity.computeWord(column.getBase(), column.getBaseIndex(row)));
      }
    }
    appendRows(rows, weights);
  }

  private void appendRows(RowBatch rows, ColumnVector weights) {
    int rowCount = rows.rowCount();
    keyHashes.reset(rowCount);
    long[] hashes = keyHashes.getValues();
    long[] others = otherHashes.getValues();
    keyHasher.hashRows(rows.selectColumns(keyIndexes).columns(), rowCount, hashes);
    for (int row = 0; row < rowCount; row++) {
      hashes[row] =
          RowLayout.getKeyHash(hashes[row] >>> StateKey.HASH_SHIFT)
              | (others[row] & RowLayout.ROW_HASH_MASK);
    }
    List<ColumnVector> columns = new ArrayList<>(rows.columns().subList(0, columnCount));
    columns.add(weights);
    columns.add(computePrefixes(rows));
    columns.add(keyHashes);
    RowBatch added = new RowBatch(columns, rowCount);
    maxAddedBytes += added.getMaxRowBytes() * rowCount;
    buffer.appendBatch(added);
  }

  private ColumnVector computePrefixes(RowBatch rows) {
    SortTerm order = layout.order();
    if (order == null) {
      return layout.timeIndex() < 0
          ? createConstant(0, rows.rowCount())
          : rows.getColumn(layout.timeIndex());
    }
    LongVector prefixes = new LongVector(DataType.BIGINT);
    prefixes.reset(rows.rowCount());
    ColumnVector column = rows.getColumn(order.columnIndex());
    for (int row = 0; row < rows.rowCount(); row++) {
      prefixes.getValues()[row] = order.computePrefix(column, row);
    }
    return prefixes;
  }

  void addRows(WeightedRows source, int[] rows) {
    addStoredRows(source.getBatch(), rows, 0, rows.length);
  }

  /** Adds rows of a stored batch, or of {@link #getBatch} of the same layout. */
  void addStoredRows(RowBatch stored, int[] rows, int offset, int count) {
    buffer.appendRows(stored, rows, offset, count);
  }

  void addConsolidationSteps(StepQueue steps) {
    addSortSteps(steps);
    steps.addAction(this::sumWeights);
  }

  void addSortSteps(StepQueue steps) {
    steps.addAction(() -> {
      sortedRows = new int[buffer.getRowCount()];
      Arrays.setAll(sortedRows, row -> row);
      sorter.startSort(layout.getStateKeys(getBatch()), sortedRows, sortedRows.length);
    });
    steps.addStep(() -> {
      if (!sorter.isFinished()) {
        sorter.runStep();
      }
      return sorter.isFinished();
    });
  }

  /** Returns the rows that the latest consolidation has left. */
  int[] getSortedRows() {
    return sortedRows;
  }

  int[] selectSortedRows(IntPredicate isSelected) {
    int[] rows = new int[sortedRows.length];
    int count = 0;
    for (int row : sortedRows) {
      rows[count] = row;
      count += isSelected.test(row) ? 1 : 0;
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** Returns the distinct key hashes of the sorted {@code rows}. */
  long[] listKeyHashes(int[] rows) {
    long[] hashes = getHashes();
    long[] keys = new long[rows.length];
    int count = 0;
    for (int row : rows) {
      keys[count] = RowLayout.getKeyHash(hashes[row]);
      count += count == 0 || keys[count] != keys[count - 1] ? 1 : 0;
    }
    return Arrays.copyOf(keys, count);
  }

  /** Returns how many of the sorted {@code rows} have a hash below {@code hash}. */
  int countRowsBefore(int[] rows, long hash) {
    long[] hashes = getHashes();
    return KeyVector.findPartitionPoint(0, rows.length, index -> hashes[rows[index]] < hash);
  }

  /** Returns all added rows, in the stored columns without the location. */
  RowBatch getBatch() {
    return buffer.getBatch();
  }

  FlatVector getColumn(int index) {
    return buffer.getColumn(index);
  }

  int getRowCount() {
    return buffer.getRowCount();
  }

  /** Returns the weights by row, which the caller may change. */
  long[] getWeights() {
    return ((LongVector) buffer.getColumn(columnCount)).getValues();
  }

  void negateWeights() {
    long[] weights = getWeights();
    for (int row = 0; row < getRowCount(); row++) {
      weights[row] = -weights[row];
    }
  }

  /** Sets the weights of the rows with {@code keyHash} to 0, so that consolidation omits them. */
  void cancelKey(long keyHash) {
    long[] hashes = getHashes();
    long[] weights = getWeights();
    for (int row = 0; row < getRowCount(); row++) {
      weights[row] = RowLayout.getKeyHash(hashes[row]) == keyHash ? 0 : weights[row];
    }
  }

  StateKey getStateKey(int row) {
    return layout.createKey(buffer.getColumn(columnCount + 1).getLong(row), getHashes()[row]);
  }

  long[] getHashes() {
    return ((LongVector) buffer.getColumn(columnCount + 2)).getValues();
  }

  /** Returns a step that passes on the values and weights of {@code rows}, in batches. */
  Step createReadStep(int[] rows, Consumer<RowBatch> consumer) {
    return createReadStep(rows, columnCount + 1, consumer);
  }

  /**
   * Each batch has the first {@code readColumnCount} columns, and is valid until the steps that it
   * adds have run.
   */
  Step createReadStep(int[] rows, int readColumnCount, Consumer<RowBatch> consumer) {
    int[] offset = {0};
    int[] maxCount = {RowBatch.MAX_ROW_COUNT};
    return () -> {
      int count = Math.min(maxCount[0], rows.length - offset[0]);
      if (count == 0) {
        return true;
      }
      int[] batchRows = Arrays.copyOfRange(rows, offset[0], offset[0] + count);
      ColumnVector[] columns = new ColumnVector[readColumnCount];
      Arrays.setAll(columns, i -> selector.selectRows(i, buffer.getColumn(i), batchRows, count));
      RowBatch batch = RowBatch.of(count, columns);
      int fittingCount = batch.countRowsWithin(0, RowBatch.MAX_BYTES);
      if (fittingCount < count) {
        maxCount[0] = fittingCount;
        return false;
      }
      maxCount[0] = Math.min(2 * count, RowBatch.MAX_ROW_COUNT);
      offset[0] += count;
      for (int i = 0; i < readColumnCount; i++) {
        if (buffer.getColumn(i) instanceof BytesVector strings) {
          strings.prefetchValues(batchRows, 0, count);
        }
      }
      consumer.accept(batch);
      return offset[0] == rows.length;
    };
  }

  /**
   * Returns true if {@code row} has the values of {@code otherRow} of {@code other}, in the same
   * form.
   */
  boolean isIdentical(int row, RowBatch other, int otherRow) {
    for (int i = 0; i < columnCount; i++) {
      ColumnVector column = other.getColumn(i);
      if (!RowIdentity.areIdentical(
          buffer.getColumn(i), row, column.getBase(), column.getBaseIndex(otherRow))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns true if the rows, and not only the arrays that earlier ones left, take about {@code
   * maxBytes}.
   */
  boolean isFull(long maxBytes) {
    return maxAddedBytes > maxBytes && buffer.getRetainedBytes() > maxBytes;
  }

  /** Removes all rows and keeps the arrays for reuse. */
  void clear() {
    buffer.clear();
    sortedRows = new int[0];
    maxAddedBytes = 0;
    if (measuredRowCount > 0) {
      keyBytes = new HashMap<>();
      measuredRowCount = 0;
    }
  }

  long getRetainedBytes() {
    // The sorter has up to two words for each hash.
    return buffer.getRetainedBytes()
        + 2 * buffer.getColumn(columnCount).getRetainedBytes()
        + (long) sortedRows.length * Integer.BYTES;
  }

  /**
   * Returns the size of the rows of the last added row's key. Unlike {@link #getRetainedBytes}, it
   * excludes the capacity that earlier rows have left. It measures each row only once.
   */
  long estimateLastKeyBytes() {
    RowBatch batch = getBatch();
    long[] hashes = getHashes();
    while (measuredRowCount < getRowCount()) {
      long keyHash = RowLayout.getKeyHash(hashes[measuredRowCount]);
      long byteCount = 0;
      do {
        byteCount += batch.getRowBytes(measuredRowCount++) + 2 * Long.BYTES + Integer.BYTES;
      } while (measuredRowCount < getRowCount()
          && RowLayout.getKeyHash(hashes[measuredRowCount]) == keyHash);
      keyBytes.merge(keyHash, byteCount, Long::sum);
    }
    return keyBytes.getOrDefault(RowLayout.getKeyHash(hashes[getRowCount() - 1]), 0L);
  }

  private void sumWeights() {
    RowBatch batch = getBatch();
    long[] hashes = getHashes();
    long[] weights = getWeights();
    int[] rows = sortedRows;
    int count = 0;
    // The kept rows from this index on have the current hash.
    int tieStart = 0;
    long tieHash = -1;
    for (int row : rows) {
      if (hashes[row] != tieHash) {
        tieHash = hashes[row];
        tieStart = count;
      }
      int match = tieStart;
      while (match < count && !isIdentical(rows[match], batch, row)) {
        match++;
      }
      if (match == count) {
        rows[count++] = row;
      } else {
        weights[rows[match]] = Weights.addWeights(weights[rows[match]], weights[row]);
        weights[row] = 0;
      }
      if (weights[rows[match]] == 0) {
        rows[match] = rows[--count];
      }
    }
    sortedRows = count == rows.length ? rows : Arrays.copyOf(rows, count);
  }
}

package io.crossdock.execution.state;

import io.crossdock.execution.stream.StreamOperators;
import io.crossdock.plan.Column;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the last change of each primary key of a source. Its result is the rows of rank 1 of
 * its {@link KeyedFunction.Recomputation}, but it compares each change with the stored ones instead
 * of running that plan. Not thread-safe.
 */
final class KeyedUpsert extends BufferedOperator {
  private static final String ERASED_CHANGE_REASON =
      "the record's timestamp precedes an erased change in another partition, which may have had the same primary key; send it again with a current timestamp";

  private final List<Column> columns;
  private final int offsetIndex;
  private final ErasedChanges erasedChanges;
  private final LastChangeStore store;

  /** The highest offset that this step has stored so far, by partition. */
  private final Map<Integer, Long> appliedOffsets = new HashMap<>();

  /** The stored rows of an interval of keys, followed by their changes. */
  private WeightedRows rows;

  // These vectors have indexes of rows. The first two have one for each partition of a key.
  private final IntVector oldLastRows = new IntVector(DataType.INTEGER);
  private final IntVector newLastRows = new IntVector(DataType.INTEGER);
  private final IntVector hashRows = new IntVector(DataType.INTEGER);
  private final IntVector writtenRows = new IntVector(DataType.INTEGER);

  /** A retraction is the complement of its index. */
  private final IntVector emittedRows = new IntVector(DataType.INTEGER);

  KeyedUpsert(
      StateContext context,
      KeyedFunction.Recomputation function,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros,
      long firstUnreadMicros,
      @Nullable String nodeSecret) {
    super(context, checkpointId, nowMicros);
    columns = StreamPlan.findLeaf(function.plan()).getOutputColumns();
    offsetIndex =
        columns.stream().map(Column::name).toList().indexOf(SourceDefinition.OFFSET.name());
    boolean hasOriginColumns =
        StreamPlan.getSource(LastChangeStore.getSender(context)).hasOriginColumns();
    erasedChanges = new ErasedChanges(shared, manifests, hasOriginColumns, nodeSecret);
    store =
        addStore(
            new LastChangeStore(
                shared,
                createLayout(columns, -1),
                manifests,
                columns,
                hasOriginColumns,
                firstUnreadMicros,
                erasedChanges));
    erasedChanges.listStores().forEach(this::addStore);
    erasedChanges.addSaveSteps();
    rows = new WeightedRows(store.layout);
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    int[] changedRows = changes.getSortedRows();
    int[] start = {0};
    erasedChanges.addLookupSteps(
        changedRows, row -> store.hashKey(changes, row), row -> store.getTimestamp(changes, row));
    store.addLoadSteps(
        changes.listKeyHashes(changedRows),
        true,
        rows,
        endHash -> {
          int end = changes.countRowsBefore(changedRows, endHash);
          int firstChange = rows.getRowCount();
          rows.addStoredRows(changes.getBatch(), changedRows, start[0], end - start[0]);
          start[0] = end;
          applyChanges(firstChange);
          store.addAppendStep(rows, takeValues(writtenRows));
          steps.addAction(this::addEmitStep);
        });
    store.addFinishRunStep();
    steps.addAction(() -> {
      if (!endsStep) {
        for (int row : changedRows) {
          appliedOffsets.merge(
              store.getPartitionId(changes, row),
              changes.getColumn(offsetIndex).getLong(row),
              Math::max);
        }
      }
      changes.clear();
      erasedChanges.releaseLookup();
      rows = new WeightedRows(store.layout);
    });
  }

  @Override
  void addTimeSteps(long nowMicros, long watermarkMicros) {
    appliedOffsets.clear();
  }

  @Override
  long getWorkingBytes() {
    return rows.getRetainedBytes() + hashRows.getRetainedBytes() + erasedChanges.getRetainedBytes();
  }

  /** Merges the sorted stored rows with the changes, which start at {@code firstChange}. */
  private void applyChanges(int firstChange) {
    long[] hashes = rows.getHashes();
    int[] storedRows = rows.getSortedRows();
    int storedIndex = 0;
    for (int change = firstChange; change < rows.getRowCount(); ) {
      long lastHash = hashes[change] | RowLayout.ROW_HASH_MASK;
      hashRows.clear();
      while (storedIndex < storedRows.length && hashes[storedRows[storedIndex]] <= lastHash) {
        hashRows.appendInt(storedRows[storedIndex++]);
      }
      while (change < rows.getRowCount() && hashes[change] <= lastHash) {
        hashRows.appendInt(change++);
      }
      int firstWritten = writtenRows.getSize();
      for (int count = hashRows.getSize(); count > 0; ) {
        count = selectLastRows(count, firstChange);
        applyLastRows(firstChange);
      }
      sortWrittenRows(firstWritten);
    }
  }

  /**
   * Removes the rows of one key from the first {@code count} of {@link #hashRows}, and returns how
   * many remain.
   */
  private int selectLastRows(int count, int firstChange) {
    long[] offsets = ((LongVector) rows.getColumn(offsetIndex)).getValues();
    int[] candidates = hashRows.getValues();
    int keyRow = candidates[0];
    int remainingCount = 0;
    oldLastRows.clear();
    newLastRows.clear();
    for (int i = 0; i < count; i++) {
      int row = candidates[i];
      if (!store.hasSameKey(rows, keyRow, row)) {
        candidates[remainingCount++] = row;
        continue;
      }
      if (row < firstChange) {
        oldLastRows.appendInt(row);
      }
      int index = findPartitionIndex(store.getPartitionId(rows, row));
      if (index == newLastRows.getSize()) {
        newLastRows.appendInt(row);
      } else if (offsets[row] >= offsets[newLastRows.getInt(index)]
          || isOfEarlierLog(newLastRows.getInt(index), firstChange)) {
        newLastRows.getValues()[index] = row;
      }
    }
    return remainingCount;
  }

  /**
   * Returns true if {@code row}, whose offset exceeds that of a new change, was stored by an
   * earlier step. Its log was then truncated, or its topic was created again.
   */
  private boolean isOfEarlierLog(int row, int firstChange) {
    return row < firstChange
        && rows.getColumn(offsetIndex).getLong(row)
            > appliedOffsets.getOrDefault(store.getPartitionId(rows, row), -1L);
  }

  private int findPartitionIndex(int partitionId) {
    int index = 0;
    while (index < newLastRows.getSize()
        && store.getPartitionId(rows, newLastRows.getInt(index)) != partitionId) {
      index++;
    }
    return index;
  }

  private void applyLastRows(int firstChange) {
    for (int i = 0; i < oldLastRows.getSize(); i++) {
      if (store.repeatsDeletion(rows, newLastRows.getInt(i), oldLastRows.getInt(i))) {
        newLastRows.getValues()[i] = oldLastRows.getInt(i);
      }
    }
    int oldRow = findLatestRow(oldLastRows);
    int newRow = findLatestRow(newLastRows);
    // The key's current row is later than all its erased changes.
    boolean isSuperseded =
        !erasedChanges.isEmpty()
            && (oldRow < 0 || store.compareChanges(rows, newRow, oldRow) < 0)
            && erasedChanges.supersedesChange(
                store.hashKey(rows, newRow),
                store.getOrigin(rows, newRow),
                store.getTimestamp(rows, newRow));
    for (int i = 0; i < newLastRows.getSize(); i++) {
      int row = newLastRows.getInt(i);
      if (row >= firstChange && isSuperseded) {
        context
            .sink()
            .addRowError(
                StreamOperators.describeRow(columns, rows.getBatch().columns(), row),
                ERASED_CHANGE_REASON,
                1);
      } else if (row >= firstChange) {
        writtenRows.appendInt(row);
        if (i < oldLastRows.getSize()) {
          writtenRows.appendInt(oldLastRows.getInt(i));
          rows.getWeights()[oldLastRows.getInt(i)] = -1;
        }
      }
    }
    if (!isSuperseded && newRow != oldRow) {
      if (oldRow >= 0) {
        emittedRows.appendInt(~oldRow);
      }
      emittedRows.appendInt(newRow);
    }
  }

  /** Returns -1 if {@code lastRows} is empty. */
  private int findLatestRow(IntVector lastRows) {
    int latestRow = -1;
    for (int i = 0; i < lastRows.getSize(); i++) {
      if (i == 0 || store.compareChanges(rows, lastRows.getInt(i), latestRow) > 0) {
        latestRow = lastRows.getInt(i);
      }
    }
    return latestRow;
  }

  /** An insertion sort by hash, of usually one or two rows. */
  private void sortWrittenRows(int start) {
    long[] hashes = rows.getHashes();
    int[] values = writtenRows.getValues();
    for (int i = start + 1; i < writtenRows.getSize(); i++) {
      int row = values[i];
      int index = i;
      for (; index > start && hashes[values[index - 1]] > hashes[row]; index--) {
        values[index] = values[index - 1];
      }
      values[index] = row;
    }
  }

  private void addEmitStep() {
    int[] emitted = takeValues(emittedRows);
    for (int i = 0; i < emitted.length; i++) {
      boolean isRetraction = emitted[i] < 0;
      emitted[i] = isRetraction ? ~emitted[i] : emitted[i];
      rows.getWeights()[emitted[i]] = isRetraction ? -1 : 1;
    }
    steps.addStep(
        rows.createReadStep(
            emitted,
            batch -> {
              List<ColumnVector> rankedColumns = new ArrayList<>(batch.columns());
              rankedColumns.add(columns.size(), WeightedRows.createConstant(1, batch.rowCount()));
              addOutputStep(new RowBatch(rankedColumns, batch.rowCount()));
            }));
  }

  private static int[] takeValues(IntVector vector) {
    int[] values = Arrays.copyOf(vector.getValues(), vector.getSize());
    vector.clear();
    return values;
  }
}

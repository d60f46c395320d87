package io.crossdock.execution.state;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.crossdock.plan.Column;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The last change of each primary key in each partition of a source. Deletions, and the changes in
 * a key's earlier partitions, are stored because another partition can deliver an older change. An
 * erasure removes those that all partitions have passed, and records them in {@link ErasedChanges}.
 * Not thread-safe.
 */
final class LastChangeStore extends RowStore {
  private final int partitionIndex;
  private final int timestampIndex;
  private final int isDeletedIndex;

  // These are -1 unless the source has origin columns.
  private final int positionIndex;
  private final int partitioningIndex;

  private final long firstUnreadMicros;
  private final ErasedChanges erasedChanges;
  private final int[] keyIndexes;

  /** The rows of a key hash that can continue in the next chunk of the merge. */
  private final WeightedRows incompleteKey;

  private boolean isErasing;

  /** {@code firstUnreadMicros} is the least timestamp that an unread record is expected to have. */
  LastChangeStore(
      SharedResources shared,
      RowLayout layout,
      List<StateFileManifest> manifests,
      List<Column> columns,
      boolean hasOriginColumns,
      long firstUnreadMicros,
      ErasedChanges erasedChanges) {
    super(shared, layout, manifests);
    this.erasedChanges = erasedChanges;
    keyIndexes = Ints.toArray(layout.keyIndexes());
    this.firstUnreadMicros = firstUnreadMicros;
    List<String> names = columns.stream().map(Column::name).toList();
    partitionIndex = names.indexOf(SourceDefinition.PARTITION.name());
    timestampIndex = names.indexOf(SourceDefinition.TIMESTAMP.name());
    isDeletedIndex = names.indexOf(SourceDefinition.IS_DELETED.name());
    positionIndex = hasOriginColumns ? names.indexOf(SourceDefinition.POSITION.name()) : -1;
    partitioningIndex = hasOriginColumns ? names.indexOf(SourceDefinition.PARTITIONING.name()) : -1;
    incompleteKey = new WeightedRows(layout);

    // Only the full merge of the restore has all rows of a key.
    isErasing = hasOnlyStaleFiles();
    steps.addAction(() -> isErasing = false);
  }

  /**
   * Returns true if the stage of {@code context} selects a source's last changes, of all
   * partitions.
   */
  static boolean storesLastChanges(StateContext context, KeyedFunction.Recomputation function) {
    List<Column> columns = StreamPlan.findLeaf(function.plan()).getOutputColumns();
    KeyedInput input = context.stage().getInputs().getFirst();
    StreamStage sender = getSender(context);
    return sender.head() instanceof StageHead.SourceEvents
        && !StreamPlan.getSource(sender).primaryKey().isEmpty()
        && input.keyIndexes().stream()
            .noneMatch(
                index -> columns.get(index).name().equals(SourceDefinition.PARTITION.name()));
  }

  static StreamStage getSender(StateContext context) {
    return context
        .spec()
        .plan()
        .getStage(context.stage().getInputs().getFirst().stageIds().getFirst());
  }

  @Override
  void addOrderSteps(WeightedRows rows) {
    erasedChanges.addSpillSteps();
    if (incompleteKey.getRowCount() > 0) {
      rows.addRows(incompleteKey, IntStream.range(0, incompleteKey.getRowCount()).toArray());
      incompleteKey.clear();
    }
    super.addOrderSteps(rows);
  }

  @Override
  int[] selectMergedRows(WeightedRows chunk) {
    int[] rows = chunk.getSortedRows();
    if (!isErasing) {
      return rows;
    }
    IntStream.Builder retainedRows = IntStream.builder();
    int start = 0;
    while (start < rows.length) {
      long keyHash = RowLayout.getKeyHash(chunk.getHashes()[rows[start]]);
      int end = chunk.countRowsBefore(rows, (keyHash | RowLayout.ROW_HASH_MASK) + 1);
      int[] keyRows = Arrays.copyOfRange(rows, start, end);
      if (end == rows.length && hasUnmergedRows(keyHash)) {
        incompleteKey.addRows(chunk, keyRows);
      } else {
        for (int row : keyRows) {
          if (isRetained(chunk, row, keyRows)) {
            retainedRows.add(row);
          } else {
            erasedChanges.addChange(
                hashKey(chunk, row), getOrigin(chunk, row), getTimestamp(chunk, row));
          }
        }
      }
      start = end;
    }
    return retainedRows.build().toArray();
  }

  private boolean hasUnmergedRows(long keyHash) {
    return runs.listFiles().stream()
        .anyMatch(file -> RowLayout.getKeyHash(layout.getHash(file.getFirstKey())) == keyHash);
  }

  /** {@code keyRows} are all rows with the key hash of {@code row}. */
  private boolean isRetained(WeightedRows chunk, int row, int[] keyRows) {
    int lastRow =
        Arrays.stream(keyRows)
            .filter(other -> hasSameKey(chunk, row, other))
            .boxed()
            .max((left, right) -> compareChanges(chunk, left, right))
            .orElseThrow();
    return getTimestamp(chunk, lastRow) >= firstUnreadMicros
        || (row == lastRow && !chunk.getColumn(isDeletedIndex).getBoolean(row));
  }

  /** Returns all 64 bits of the hash of the key of {@code row}. */
  long hashKey(WeightedRows chunk, int row) {
    return VectorHasher.hashRow(Lists.transform(layout.keyIndexes(), chunk::getColumn), row);
  }

  boolean hasSameKey(WeightedRows chunk, int row, int otherRow) {
    for (int index : keyIndexes) {
      FlatVector key = chunk.getColumn(index);
      if (row != otherRow && ValueOrder.compareRows(key, row, key, otherRow) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Orders the last changes of partitions. The greatest determines the key's row. */
  int compareChanges(WeightedRows chunk, int row, int otherRow) {
    int order = Long.compare(getTimestamp(chunk, row), getTimestamp(chunk, otherRow));
    if (order == 0 && positionIndex >= 0) {
      FlatVector positions = chunk.getColumn(positionIndex);
      order = Long.compare(positions.getLong(row), positions.getLong(otherRow));
    }
    return order != 0
        ? order
        : Integer.compare(getPartitionId(chunk, row), getPartitionId(chunk, otherRow));
  }

  /** Returns true if {@code row} is a tombstone that repeats the deletion {@code storedRow}. */
  boolean repeatsDeletion(WeightedRows chunk, int row, int storedRow) {
    return isUnpairedTombstone(chunk, row)
        && chunk.getColumn(isDeletedIndex).getBoolean(storedRow)
        && !isUnpairedTombstone(chunk, storedRow);
  }

  private boolean isUnpairedTombstone(WeightedRows chunk, int row) {
    return Math.floorMod(getTimestamp(chunk, row), 1000)
        == Math.floorMod(SourceDefinition.UNPAIRED_TOMBSTONE_RANK, 1000);
  }

  int getPartitionId(WeightedRows chunk, int row) {
    return ((IntVector) chunk.getColumn(partitionIndex)).getValues()[row];
  }

  ErasedChangeStore.Origin getOrigin(WeightedRows chunk, int row) {
    return new ErasedChangeStore.Origin(
        getPartitionId(chunk, row),
        partitioningIndex < 0 ? 0 : chunk.getColumn(partitioningIndex).getLong(row));
  }

  long getTimestamp(WeightedRows chunk, int row) {
    LongVector timestamps = (LongVector) chunk.getColumn(timestampIndex);
    return timestamps.isNull(row) ? Long.MIN_VALUE : timestamps.getLong(row);
  }
}

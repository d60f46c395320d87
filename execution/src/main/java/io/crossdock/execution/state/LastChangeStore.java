package io.crossdock.execution.state;

import io.crossdock.plan.Column;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The last change of each primary key in each partition of a source. Deletions, and the changes in
 * a key's earlier partitions, are stored because another partition can deliver an older change. An
 * erasure removes those for which that is no longer possible. Not thread-safe.
 */
final class LastChangeStore extends RowStore {
  private final int partitionIndex;
  private final int timestampIndex;
  private final int isDeletedIndex;
  private final long firstUnreadMicros;

  /** The rows of a key hash that can continue in the next chunk of the merge. */
  private final WeightedRows incompleteKey;

  private boolean isErasing;

  /** {@code firstUnreadMicros} is the least timestamp that an unread record is expected to have. */
  LastChangeStore(
      SharedResources shared,
      RowLayout layout,
      List<StateFileManifest> manifests,
      List<Column> columns,
      long firstUnreadMicros) {
    super(shared, layout, manifests);
    this.firstUnreadMicros = firstUnreadMicros;
    List<String> names = columns.stream().map(Column::name).toList();
    partitionIndex = names.indexOf(SourceDefinition.PARTITION.name());
    timestampIndex = names.indexOf(SourceDefinition.TIMESTAMP.name());
    isDeletedIndex = names.indexOf(SourceDefinition.IS_DELETED.name());
    incompleteKey = new WeightedRows(layout);

    // Only the full merge of the restore has all rows of a key.
    isErasing = hasOnlyStaleFiles();
    steps.addAction(() -> isErasing = false);
  }

  /**
   * Returns true if the stage of {@code context} selects a source's last changes, of all
   * partitions.
   */
  static boolean storesLastChanges(StateContext context, List<Column> columns) {
    KeyedInput input = context.stage().getInputs().getFirst();
    StreamStage sender = context.spec().plan().getStage(input.stageIds().getFirst());
    return sender.head() instanceof StageHead.SourceEvents
        && !StreamPlan.getSource(sender).primaryKey().isEmpty()
        && input.keyIndexes().stream()
            .noneMatch(
                index -> columns.get(index).name().equals(SourceDefinition.PARTITION.name()));
  }

  @Override
  void addOrderSteps(WeightedRows rows) {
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
        Arrays.stream(keyRows).filter(row -> isRetained(chunk, row, keyRows)).forEach(retainedRows);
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
            .max(
                Comparator.<Integer>comparingLong(other -> getTimestamp(chunk, other))
                    .thenComparingInt(chunk.getColumn(partitionIndex)::getInt))
            .orElseThrow();
    return getTimestamp(chunk, lastRow) >= firstUnreadMicros
        || (row == lastRow && !chunk.getColumn(isDeletedIndex).getBoolean(row));
  }

  private boolean hasSameKey(WeightedRows chunk, int row, int otherRow) {
    return row == otherRow
        || layout.keyIndexes().stream()
            .map(chunk::getColumn)
            .allMatch(key -> ValueOrder.compareRows(key, row, key, otherRow) == 0);
  }

  private long getTimestamp(WeightedRows chunk, int row) {
    FlatVector timestamps = chunk.getColumn(timestampIndex);
    return timestamps.isNull(row) ? Long.MIN_VALUE : timestamps.getLong(row);
  }
}

package io.crossdock.execution.join;

import io.crossdock.execution.hash.ColumnStore;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.execution.hash.ValueRange;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Indexes the collected rows of a build side in steps of bounded size. */
final class JoinIndexer {
  private static final int MAX_FILTERED_ROW_COUNT = 1 << 24;

  private enum Phase {
    FIND_PAGES,
    INSERT_KEYS,
    COUNT_ROWS,
    PLACE_ROWS,
    SORT_ROWS,
    DONE
  }

  private final PlanNode.Join join;
  private final ColumnStore[] columns;
  private final int rowCount;
  private final int[] keyIndexes;
  private final List<FlatVector> keySlices;
  private final GroupTable keys;
  private final List<ValueRange> keyRanges;
  private final @Nullable KeySummary[] summaries;
  private final @Nullable PartialKeyIndex partialKeys;
  private final int[] sliceKeyIds;
  private final long[] valueScratch;
  private final EvaluationContext context;

  /** The key id of each row; null while it equals the row. */
  private int @Nullable [] keyIds;

  private JoinTable.@Nullable RowIndex rowIndex;
  private @Nullable RangeIndexer rangeIndexer;
  private @Nullable RangeIndex rangeIndex;
  private Phase phase = Phase.INSERT_KEYS;
  private int offset;
  private boolean hasNullKey;

  JoinIndexer(
      PlanNode.Join join,
      ColumnStore[] columns,
      int rowCount,
      List<ValueRange> keyRanges,
      EvaluationContext context) {
    this.join = join;
    this.context = context;
    this.columns = columns;
    this.rowCount = rowCount;
    keyIndexes = JoinSemantics.getBuildKeyIndexes(join);
    List<DataType> keyTypes = join.keys().stream().map(key -> key.right().type()).toList();
    keySlices = keyTypes.stream().map(FlatVector::create).toList();
    keys = new GroupTable(keyTypes);
    this.keyRanges = keyRanges;
    partialKeys = JoinSemantics.testsNullKeyPairs(join) ? new PartialKeyIndex(join.keys()) : null;
    if (keys.prefersPages(rowCount, keyRanges)) {
      phase = Phase.FIND_PAGES;
    } else {
      keys.reserveGroups(rowCount, keyRanges);
    }
    sliceKeyIds = new int[Math.min(rowCount, RowBatch.MAX_ROW_COUNT)];
    valueScratch = new long[sliceKeyIds.length];
    summaries = new KeySummary[keyTypes.size()];
    boolean summarizesKeys =
        (!JoinSemantics.keepsUnmatchedProbeRows(join.type())
                || (testsOnlyMembership() && KeySummary.hasBitmap(keyRanges.getFirst(), rowCount)))
            && rowCount <= MAX_FILTERED_ROW_COUNT
            && JoinSemantics.probesScan(join);
    for (int i = 0; summarizesKeys && i < summaries.length; i++) {
      if (!join.keys().get(i).matchesNull()
          && !keyTypes.get(i).isNested()
          && keyTypes.get(i).getPhysicalType() != PhysicalType.BOOLEAN) {
        summaries[i] = new KeySummary(keyRanges.get(i), rowCount);
      }
    }
  }

  private boolean testsOnlyMembership() {
    return (join.type() == JoinType.SEMI || join.type() == JoinType.MARK)
        && keyIndexes.length == 1
        && join.filter() == null;
  }

  /** Returns the bytes that indexing {@code rowCount} rows needs, besides a copy of the keys. */
  static long estimateBytes(PlanNode.Join join, boolean hasRangeCondition, int rowCount) {
    return GroupTable.estimateIndexBytes(rowCount)
        + (long) rowCount * Long.BYTES
        + (hasRangeCondition ? (long) rowCount * RangeIndexer.BYTES_PER_ROW : 0)
        + (JoinSemantics.testsNullKeyPairs(join)
            ? PartialKeyIndex.estimateBytes(join.keys().size(), rowCount)
            : 0);
  }

  /** Does one step, and returns the table after the last. */
  @Nullable JoinTable runStep() {
    int count = Math.min(RowBatch.MAX_ROW_COUNT, rowCount - offset);
    switch (phase) {
      case FIND_PAGES -> {
        FlatVector slice = columns[keyIndexes[0]].readRange(offset, count, keySlices.getFirst());
        count = keys.reservePages(slice, count, rowCount) ? count : rowCount - offset;
      }
      case INSERT_KEYS -> insertKeys(count);
      case COUNT_ROWS -> countRows(count);
      case PLACE_ROWS -> placeRows(count);
      case SORT_ROWS -> {
        rangeIndex = Objects.requireNonNull(rangeIndexer).runStep();
        return rangeIndex == null ? null : createTable();
      }
      case DONE -> {
        return createTable();
      }
    }
    offset += count;
    if (offset == rowCount) {
      offset = 0;
      startNextPhase();
    }
    return null;
  }

  private void insertKeys(int count) {
    boolean mayHaveNulls = false;
    for (int i = 0; i < keyIndexes.length; i++) {
      FlatVector slice = columns[keyIndexes[i]].readRange(offset, count, keySlices.get(i));
      mayHaveNulls |= slice.mayHaveNulls();
      KeySummary summary = summaries[i];
      if (summary != null) {
        summary.addValues(slice, count, valueScratch);
      }
    }
    keys.addRows(keySlices, count, sliceKeyIds);
    if (JoinSemantics.visitsPairs(join)) {
      recordKeyIds(count);
    }
    for (int row = 0; mayHaveNulls && join.type() == JoinType.MARK && row < count; row++) {
      hasNullKey |= JoinSemantics.hasNullKey(join, keySlices, row);
    }
    if (partialKeys != null) {
      partialKeys.addRows(keySlices, offset, count);
    }
  }

  private void recordKeyIds(int count) {
    if (keyIds == null) {
      int difference = 0;
      for (int row = 0; row < count; row++) {
        difference |= sliceKeyIds[row] ^ (offset + row);
      }
      if (difference == 0) {
        return;
      }
      keyIds = new int[rowCount];
      Arrays.setAll(keyIds, row -> row);
    }
    System.arraycopy(sliceKeyIds, 0, keyIds, offset, count);
  }

  // offsets[k + 2] counts the rows of key k. After the prefix sum, offsets[k + 1] is its start,
  // which placing its rows advances to its end.
  private void countRows(int count) {
    int[] offsets = Objects.requireNonNull(rowIndex).offsets();
    int[] ids = Objects.requireNonNull(keyIds);
    for (int row = offset; row < offset + count; row++) {
      offsets[ids[row] + 2]++;
    }
  }

  private void placeRows(int count) {
    int[] offsets = Objects.requireNonNull(rowIndex).offsets();
    int[] rows = rowIndex.rows();
    int[] ids = Objects.requireNonNull(keyIds);
    for (int row = offset; row < offset + count; row++) {
      rows[offsets[ids[row] + 1]++] = row;
    }
  }

  private void startNextPhase() {
    if (phase == Phase.FIND_PAGES) {
      keys.reserveGroups(rowCount, keyRanges);
      phase = Phase.INSERT_KEYS;
    } else if (phase == Phase.INSERT_KEYS && keyIds != null) {
      rowIndex = new JoinTable.RowIndex(new int[keys.getGroupCount() + 2], new int[rowCount]);
      phase = Phase.COUNT_ROWS;
    } else if (phase == Phase.COUNT_ROWS) {
      int[] offsets = Objects.requireNonNull(rowIndex).offsets();
      RangeCondition condition = RangeCondition.findCondition(join);
      if (condition != null && RangeIndexer.hasLargeGroups(offsets, rowCount)) {
        rangeIndexer =
            new RangeIndexer(
                join, condition, columns, Objects.requireNonNull(keyIds), rowIndex.rows(), context);
      }
      for (int i = 1; i < offsets.length; i++) {
        offsets[i] += offsets[i - 1];
      }
      phase = Phase.PLACE_ROWS;
      if (rangeIndexer != null) {
        // Sorting does not advance the offsets.
        System.arraycopy(offsets, 1, offsets, 0, offsets.length - 1);
        phase = Phase.SORT_ROWS;
      }
    } else {
      phase = Phase.DONE;
    }
  }

  private JoinTable createTable() {
    Set<Column> readColumns = JoinSemantics.findReadColumns(join);
    List<Column> layout = join.right().getOutputColumns();
    @Nullable ColumnStore[] keptColumns = new ColumnStore[columns.length];
    for (Column column : readColumns) {
      int index = ColumnLayout.findIndex(layout, column);
      if (index >= 0 && keptColumns[index] == null) {
        keptColumns[index] = columns[index];
        if (join.type() == JoinType.LEFT || join.type() == JoinType.FULL) {
          columns[index].appendRows(ConstantVector.of(column.type(), ScalarValue.ofNull(), 1), 1);
        }
      }
    }
    List<RuntimeFilter> filters = new ArrayList<>();
    for (int i = 0; i < summaries.length; i++) {
      KeySummary summary = summaries[i];
      if (summary != null && !JoinSemantics.keepsUnmatchedProbeRows(join.type())) {
        filters.add(new RuntimeFilter(join.keys().get(i).left(), summary));
      }
    }
    if (partialKeys != null) {
      partialKeys.linkEntries();
    }
    if (join.isBroadcast()) {
      keys.sealIndex();
    }
    return new JoinTable(
        keys,
        keptColumns,
        rowCount,
        rowIndex,
        rangeIndex,
        hasNullKey,
        partialKeys,
        testsOnlyMembership() && KeySummary.hasBitmap(keyRanges.getFirst(), rowCount)
            ? summaries[0]
            : null,
        List.copyOf(filters));
  }
}

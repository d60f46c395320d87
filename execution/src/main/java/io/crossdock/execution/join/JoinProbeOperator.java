package io.crossdock.execution.join;

import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.hash.KeyLookup;
import io.crossdock.execution.operator.Operator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Joins its input, the left side, with a finished {@link JoinTable}. For each batch it returns the
 * matching pairs and then the probe rows that the join type selects by their outcome. After its
 * input, it returns the build rows that the type selects.
 */
public final class JoinProbeOperator implements Operator {
  private enum Phase {
    EQUAL_KEY_PAIRS,
    NULL_KEY_PAIRS,
    FOUND_KEYS,
    PROBE_ROWS
  }

  private final PlanNode.Join join;
  private final JoinType type;
  private final JoinTable table;
  private final KeyLookup lookup;

  /** Replaces the lookup. A bitmap takes a 32nd of the CPU cache of an index. */
  private final @Nullable KeySummary exactKeys;

  private final int[] keyIndexes;
  private final PairCursor cursor;
  private final @Nullable RangeCursor rangeCursor;
  private final PairGatherer outputGatherer;
  private final @Nullable PairCondition condition;
  private final @Nullable ProbeOutcomes earlierOutcomes;
  private final boolean needsOutcomes;
  private final boolean[] matchedBuildRows;
  private final BooleanVector marks = new BooleanVector(DataType.BOOLEAN);
  private final int[] keyIds = new int[RowBatch.MAX_ROW_COUNT];
  private final byte[] outcomes = new byte[RowBatch.MAX_ROW_COUNT];
  private @Nullable RowBatch input;
  private Phase phase = Phase.PROBE_ROWS;
  private boolean isInputFinished;
  private int nextBuildRow;
  private int foundRowCount;

  public JoinProbeOperator(PlanNode.Join join, JoinTable table, EvaluationContext context) {
    this(join, table, context, null);
  }

  /** With {@code earlierOutcomes}, the table is one block of the build side. */
  JoinProbeOperator(
      PlanNode.Join join,
      JoinTable table,
      EvaluationContext context,
      @Nullable ProbeOutcomes earlierOutcomes) {
    this.join = join;
    this.table = table;
    this.earlierOutcomes = earlierOutcomes;
    type = join.type();
    lookup = table.keys.createLookup();
    keyIndexes = JoinSemantics.getProbeKeyIndexes(join);
    exactKeys = earlierOutcomes == null && !table.hasNullKey ? table.exactKeys : null;
    cursor = new PairCursor(table);
    outputGatherer = new PairGatherer(join, table, join.outputs());
    Expression predicate = JoinSemantics.getPairCondition(join);
    condition = predicate == null ? null : new PairCondition(join, table, predicate, context);
    needsOutcomes = type == JoinType.SEMI || JoinSemantics.keepsUnmatchedProbeRows(type);
    matchedBuildRows = new boolean[type.tracksBuildMatches() ? table.rowCount : 0];
    rangeCursor =
        table.rangeIndex == null
            ? null
            : new RangeCursor(
                join,
                table.rangeIndex,
                Objects.requireNonNull(table.rowIndex),
                matchedBuildRows,
                context);
  }

  @Override
  public boolean needsInput() {
    return input == null && !isInputFinished;
  }

  @Override
  public void addInput(RowBatch batch) {
    input = batch;
    int rowCount = batch.rowCount();
    List<? extends ColumnVector> keys = batch.selectColumns(keyIndexes).columns();
    if (exactKeys != null && (type == JoinType.SEMI || !keys.getFirst().mayHaveNulls())) {
      foundRowCount = exactKeys.selectRows(keys.getFirst(), null, rowCount, cursor.probeRows);
      phase = Phase.FOUND_KEYS;
      return;
    }
    lookup.findRows(keys, rowCount, keyIds);
    for (int i = 0; i < keys.size(); i++) {
      if (keys.get(i).mayHaveNulls() && !join.keys().get(i).matchesNull()) {
        markNullKeys(keys.get(i), rowCount);
      }
    }
    cursor.reset();
    if (JoinSemantics.visitsPairs(join)) {
      Arrays.fill(outcomes, 0, rowCount, PairCursor.UNMATCHED);
      phase = Phase.EQUAL_KEY_PAIRS;
      if (rangeCursor != null) {
        rangeCursor.startBatch(batch, keyIds);
      }
    } else if (type == JoinType.SEMI && earlierOutcomes == null) {
      foundRowCount = IdSelection.selectFoundRows(keyIds, rowCount, cursor.probeRows, keyIds);
      phase = Phase.FOUND_KEYS;
    } else {
      for (int row = 0; row < rowCount; row++) {
        outcomes[row] = (byte) (~(keyIds[row] >> 31) & PairCursor.MATCHED);
      }
      endEqualKeyPairs();
    }
  }

  private void markNullKeys(ColumnVector key, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      keyIds[row] = key.isNull(row) ? PairCursor.NULL_KEY : keyIds[row];
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    RowBatch batch = input;
    if (batch == null) {
      return isInputFinished ? selectBuildRows() : null;
    }
    return switch (phase) {
      case EQUAL_KEY_PAIRS -> matchPairs(batch);
      case NULL_KEY_PAIRS -> {
        findUnknownOutcomes(batch);
        yield null;
      }
      case FOUND_KEYS -> {
        input = null;
        yield type == JoinType.MARK ? markFoundRows(batch) : gatherProbeRows(batch, foundRowCount);
      }
      case PROBE_ROWS -> selectProbeRows(batch);
    };
  }

  @Override
  public boolean isFinished() {
    return isInputFinished && nextBuildRow == matchedBuildRows.length;
  }

  private RowBatch markFoundRows(RowBatch batch) {
    marks.reset(batch.rowCount());
    boolean[] values = marks.getValues();
    Arrays.fill(values, 0, batch.rowCount(), false);
    for (int i = 0; i < foundRowCount; i++) {
      values[cursor.probeRows[i]] = true;
    }
    return outputGatherer.gatherPairs(batch, null, cursor.buildRows, batch.rowCount(), marks);
  }

  private @Nullable RowBatch matchPairs(RowBatch batch) {
    boolean outputsPairs = JoinSemantics.outputsPairs(type);
    int count = 0;
    if (!outputsPairs && !needsOutcomes && condition == null) {
      markBuildKeys(batch.rowCount());
      input = null;
    } else {
      count =
          rangeCursor != null
              ? rangeCursor.findPairs(cursor.probeRows, cursor.buildRows, outcomes)
              : cursor.findPairs(
                  keyIds, batch.rowCount(), needsOutcomes && !outputsPairs ? outcomes : null);
      if (condition != null && count > 0) {
        count = condition.filterPairs(batch, cursor, count, outcomes);
      }
      recordMatches(count);
      if (rangeCursor != null ? rangeCursor.isExhausted() : cursor.isExhausted(batch.rowCount())) {
        endEqualKeyPairs();
      }
    }
    if (!outputsPairs || count == 0) {
      return null;
    }
    boolean isWholeBatch = table.rowIndex == null && count == batch.rowCount();
    return outputGatherer.gatherPairs(
        batch, isWholeBatch ? null : cursor.probeRows, cursor.buildRows, count, null);
  }

  private void recordMatches(int count) {
    for (int i = 0; needsOutcomes && i < count; i++) {
      outcomes[cursor.probeRows[i]] = PairCursor.MATCHED;
    }
    for (int i = 0; matchedBuildRows.length > 0 && i < count; i++) {
      matchedBuildRows[cursor.buildRows[i]] = true;
    }
  }

  /** Marks the build rows of each probe key, once per key. */
  private void markBuildKeys(int rowCount) {
    JoinTable.RowIndex index = table.rowIndex;
    for (int row = 0; row < rowCount; row++) {
      int keyId = keyIds[row];
      if (keyId >= 0 && index == null) {
        matchedBuildRows[keyId] = true;
      } else if (keyId >= 0
          && index != null
          && !matchedBuildRows[index.rows()[index.offsets()[keyId]]]) {
        for (int i = index.offsets()[keyId]; i < index.offsets()[keyId + 1]; i++) {
          matchedBuildRows[index.rows()[i]] = true;
        }
      }
    }
  }

  private void endEqualKeyPairs() {
    cursor.reset();
    phase = JoinSemantics.hasNullableMark(join) ? Phase.NULL_KEY_PAIRS : Phase.PROBE_ROWS;
    if (!needsOutcomes) {
      input = null;
    }
  }

  private void findUnknownOutcomes(RowBatch batch) {
    int rowCount = batch.rowCount();
    if (condition == null) {
      for (int row = 0; row < rowCount; row++) {
        boolean hasNullPair =
            keyIds[row] == PairCursor.NULL_KEY ? table.rowCount > 0 : table.hasNullKey;
        outcomes[row] =
            hasNullPair && outcomes[row] == PairCursor.UNMATCHED
                ? PairCursor.UNKNOWN
                : outcomes[row];
      }
    } else {
      int count =
          cursor.findNullKeyPairs(
              batch.selectColumns(keyIndexes).columns(), keyIds, rowCount, outcomes);
      if (count > 0) {
        condition.filterPairs(batch, cursor, count, outcomes);
      }
    }
    if (condition == null || cursor.isExhausted(rowCount)) {
      phase = Phase.PROBE_ROWS;
    }
  }

  private @Nullable RowBatch selectProbeRows(RowBatch batch) {
    input = null;
    int rowCount = batch.rowCount();
    if (earlierOutcomes != null) {
      earlierOutcomes.mergeOutcomes(outcomes, rowCount);
      if (!earlierOutcomes.isLastPass()) {
        return null;
      }
    }
    if (type == JoinType.MARK) {
      marks.reset(rowCount);
      for (int row = 0; row < rowCount; row++) {
        marks.getValues()[row] = outcomes[row] == PairCursor.MATCHED;
        if (outcomes[row] == PairCursor.UNKNOWN) {
          marks.setNull(row);
        }
      }
      return outputGatherer.gatherPairs(batch, null, cursor.buildRows, rowCount, marks);
    }
    int inversion = type == JoinType.SEMI ? 0 : 1;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      cursor.probeRows[count] = row;
      count += (outcomes[row] / PairCursor.MATCHED) ^ inversion;
    }
    return gatherProbeRows(batch, count);
  }

  /** Returns the first {@code count} of the cursor's probe rows, without a build row. */
  private @Nullable RowBatch gatherProbeRows(RowBatch batch, int count) {
    Arrays.fill(cursor.buildRows, 0, count, table.rowCount);
    return count == 0
        ? null
        : outputGatherer.gatherPairs(
            batch,
            count == batch.rowCount() ? null : cursor.probeRows,
            cursor.buildRows,
            count,
            null);
  }

  private @Nullable RowBatch selectBuildRows() {
    boolean selectsMatched = type == JoinType.RIGHT_SEMI;
    int end = Math.min(matchedBuildRows.length, nextBuildRow + RowBatch.MAX_ROW_COUNT);
    int count = 0;
    for (; nextBuildRow < end; nextBuildRow++) {
      cursor.buildRows[count] = nextBuildRow;
      count += matchedBuildRows[nextBuildRow] == selectsMatched ? 1 : 0;
    }
    return count == 0
        ? null
        : outputGatherer.gatherPairs(null, null, cursor.buildRows, count, null);
  }
}

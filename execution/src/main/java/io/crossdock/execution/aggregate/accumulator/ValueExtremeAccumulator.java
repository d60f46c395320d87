package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The minimum or maximum of values of any type. Candidates are appended to one vector, which is
 * compacted when most of its rows are superseded. The state is the result.
 */
public final class ValueExtremeAccumulator extends AbstractAccumulator {
  private static final int MIN_COMPACTION_SIZE = 1024;

  private final int direction;

  /** Row 0 is NULL, the result of a group without values. */
  private FlatVector candidates;

  private int[] candidateRows = new int[0];

  public ValueExtremeAccumulator(DataType type, boolean isMinimum) {
    direction = isMinimum ? -1 : 1;
    candidates = FlatVector.create(type);
    candidates.appendNull();
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    ColumnVector values = arguments.getFirst();
    for (int row = 0; row < rowCount; row++) {
      int current = candidateRows[groupIds[row]];
      if (!values.isNull(row)
          && (current == 0
              || Integer.signum(compareToCandidate(values, row, current)) == direction)) {
        candidateRows[groupIds[row]] = candidates.getSize();
        candidates.appendRow(values, row);
      }
    }
    long minSize = candidates.getRetainedBytes() > RowBatch.MAX_BYTES ? 1 : MIN_COMPACTION_SIZE;
    if (candidates.getSize() > minSize + 2L * getGroupCount()) {
      compactCandidates();
    }
  }

  private int compareToCandidate(ColumnVector values, int row, int candidateRow) {
    int order = ValueOrder.compareRows(values, row, candidates, candidateRow);
    // Equal values can differ in form (1 month, 30 days); the choice must not depend on input
    // order.
    return order == 0
        ? ValueOrder.compareRepresentations(values, row, candidates, candidateRow)
        : order;
  }

  private void compactCandidates() {
    FlatVector compacted = FlatVector.create(candidates.getType());
    compacted.appendNull();
    compacted.appendRows(candidates, candidateRows, 0, getGroupCount());
    for (int groupId = 0; groupId < getGroupCount(); groupId++) {
      candidateRows[groupId] = candidateRows[groupId] == 0 ? 0 : groupId + 1;
    }
    candidates = compacted;
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    addRows(groupIds, states, rowCount);
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    readResults(groupIds, count, states.getFirst());
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    int[] rows = new int[count];
    for (int i = 0; i < count; i++) {
      rows[i] = candidateRows[groupIds[i]];
    }
    results.clear();
    results.appendRows(candidates, rows, 0, count);
  }

  @Override
  public void clear() {
    super.clear();
    candidates.clear();
    candidates.appendNull();
  }

  @Override
  public long getRetainedBytes() {
    return candidates.getRetainedBytes() + (long) candidateRows.length * Integer.BYTES;
  }

  @Override
  protected void growArrays(int groupCapacity) {
    candidateRows = Arrays.copyOf(candidateRows, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(candidateRows, start, end, 0);
  }
}

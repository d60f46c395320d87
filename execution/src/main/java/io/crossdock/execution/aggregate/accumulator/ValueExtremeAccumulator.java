package io.crossdock.execution.aggregate.accumulator;

import com.google.common.primitives.Longs;
import io.crossdock.execution.sort.SortTerm;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The minimum or maximum of values of any type. Candidates are appended to one vector, which is
 * compacted when most of its rows are superseded. The state is the result.
 */
public final class ValueExtremeAccumulator extends AbstractAccumulator {
  private static final int MIN_COMPACTION_SIZE = 1024;

  /** Sorting a dictionary costs about as many comparisons per entry. */
  private static final int MIN_ROWS_PER_RANKED_ENTRY = 16;

  private final int direction;

  /** Row 0 is NULL, the result of a group without values. */
  private FlatVector candidates;

  private int[] candidateRows = new int[0];

  /** An order in which better values are later, and NULL is first. */
  private final SortTerm order;

  /** For each group, at most the prefix of its candidate. A lesser value needs no comparison. */
  private long[] groupPrefixes = new long[0];

  private long[] rowPrefixes = new long[0];
  private @Nullable FlatVector dictionary;
  private long dictionaryRowCount;

  /** A better entry has a higher rank, and a later dictionary has higher ranks than all before. */
  private long[] entryRanks = new long[0];

  private long lastRank;

  /** The highest rank that each group has been offered. */
  private long[] groupRanks = new long[0];

  public ValueExtremeAccumulator(DataType type, boolean isMinimum) {
    direction = isMinimum ? -1 : 1;
    order = new SortTerm(0, !isMinimum, true, false);
    candidates = FlatVector.create(type);
    candidates.appendNull();
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    ColumnVector values = arguments.getFirst();
    if (values.getType().hasByteOrder()
        && values instanceof DictionaryVector encoded
        && rankDictionary(encoded.getBase(), rowCount)) {
      addRankedStrings(groupIds, encoded, rowCount);
    } else {
      addValues(groupIds, values, rowCount);
    }
    long minSize = candidates.getRetainedBytes() > RowBatch.MAX_BYTES ? 1 : MIN_COMPACTION_SIZE;
    if (candidates.getSize() > minSize + 2L * getGroupCount()) {
      compactCandidates();
    }
  }

  private void addValues(int[] groupIds, ColumnVector values, int rowCount) {
    rowPrefixes = Longs.ensureCapacity(rowPrefixes, rowCount, 0);
    order.computePrefixes(values, rowCount, rowPrefixes);
    boolean hasByteOrder = values.getType().hasByteOrder();
    for (int row = 0; row < rowCount; row++) {
      if (rowPrefixes[row] >= groupPrefixes[groupIds[row]]) {
        groupPrefixes[groupIds[row]] = rowPrefixes[row];
        if (hasByteOrder) {
          offerString(groupIds[row], (BytesVector) values.getBase(), values.getBaseIndex(row));
        } else {
          offerValue(groupIds[row], values, row);
        }
      }
    }
  }

  private void offerValue(int groupId, ColumnVector values, int row) {
    int current = candidateRows[groupId];
    if (!values.isNull(row)
        && (current == 0
            || Integer.signum(compareToCandidate(values, row, current)) == direction)) {
      replaceCandidate(groupId, values, row);
    }
  }

  private void offerString(int groupId, BytesVector values, int row) {
    int current = candidateRows[groupId];
    if (!values.isNull(row)
        && (current == 0
            || Integer.signum(
                    ValueOrder.compareBytes(values, row, (BytesVector) candidates, current))
                == direction)) {
      replaceCandidate(groupId, values, row);
    }
  }

  private void replaceCandidate(int groupId, ColumnVector values, int row) {
    candidateRows[groupId] = candidates.getSize();
    candidates.appendRow(values, row);
  }

  /** Returns whether {@link #entryRanks} describes {@code entries}. */
  private boolean rankDictionary(FlatVector entries, int rowCount) {
    if (entries != dictionary) {
      dictionary = entries;
      dictionaryRowCount = 0;
      entryRanks = new long[0];
    }
    dictionaryRowCount += rowCount;
    if (entryRanks.length != entries.getSize()
        && entries.getSize()
            <= Math.min(RowBatch.MAX_ROW_COUNT, dictionaryRowCount / MIN_ROWS_PER_RANKED_ENTRY)) {
      entryRanks = new long[entries.getSize()];
      IntStream.range(0, entries.getSize())
          .filter(index -> !entries.isNull(index))
          .boxed()
          .sorted(
              (left, right) -> direction * ValueOrder.compareRows(entries, left, entries, right))
          .forEachOrdered(index -> entryRanks[index] = ++lastRank);
    }
    return entryRanks.length == entries.getSize();
  }

  private void addRankedStrings(int[] groupIds, DictionaryVector values, int rowCount) {
    groupRanks = Longs.ensureCapacity(groupRanks, candidateRows.length, 0);
    int[] indexes = values.getIndexes();
    for (int row = 0; row < rowCount; row++) {
      long rank = entryRanks[indexes[row]];
      if (rank > groupRanks[groupIds[row]]) {
        groupRanks[groupIds[row]] = rank;
        offerString(groupIds[row], (BytesVector) values.getBase(), indexes[row]);
      }
    }
  }

  private int compareToCandidate(ColumnVector values, int row, int candidateRow) {
    int comparison = ValueOrder.compareRows(values, row, candidates, candidateRow);
    // Equal values can differ in form (1 month, 30 days); the choice must not depend on input
    // order.
    return comparison == 0
        ? ValueOrder.compareRepresentations(values, row, candidates, candidateRow)
        : comparison;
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
    Arrays.fill(groupRanks, 0);
    candidates.clear();
    candidates.appendNull();
  }

  @Override
  public long getRetainedBytes() {
    return candidates.getRetainedBytes()
        + (long) candidateRows.length * Integer.BYTES
        + ((long) groupRanks.length + groupPrefixes.length) * Long.BYTES;
  }

  @Override
  protected void growArrays(int groupCapacity) {
    candidateRows = Arrays.copyOf(candidateRows, groupCapacity);
    groupPrefixes = Arrays.copyOf(groupPrefixes, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(candidateRows, start, end, 0);
    Arrays.fill(groupPrefixes, start, end, Long.MIN_VALUE);
  }
}

package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StreamPlan;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads the sessions of a {@link LargeKey} that its changes touch, one part in each run of the
 * step. A <i>boundary</i> is a time that each row ends before, or does not start before. Not
 * thread-safe.
 */
final class SessionScanner implements Step {
  private final LargeKey key;
  private final int startIndex;
  private final int orderIndex;
  private final long gapMicros;
  private final boolean storesSessions;
  private final WeightedRows loaded;
  private final WeightedRows output;
  private final Consumer<int[]> listener;
  private final Intervals changes;
  private int appliedCount;

  /** The times of rows that are sorted by their ends. */
  private final class Intervals {
    final long[] ends;

    /** The least start of the rows from each index on. */
    final long[] minStarts;

    Intervals(WeightedRows source, int[] rows) {
      ends = new long[rows.length];
      minStarts = new long[rows.length + 1];
      minStarts[rows.length] = Long.MAX_VALUE;
      for (int i = rows.length - 1; i >= 0; i--) {
        ends[i] = LongMath.saturatedAdd(source.getColumn(orderIndex).getLong(rows[i]), gapMicros);
        minStarts[i] = Math.min(minStarts[i + 1], source.getColumn(startIndex).getLong(rows[i]));
      }
    }

    int countRowsBefore(long micros) {
      return KeyVector.findPartitionPoint(0, ends.length, i -> ends[i] < micros);
    }
  }

  /**
   * @param output receives the stored rows of whole sessions, and is empty between parts
   * @param listener then receives the changed rows of these sessions
   */
  SessionScanner(
      LargeKey key,
      KeyedFunction.Recomputation function,
      WeightedRows output,
      Consumer<int[]> listener) {
    KeyedFunction.Sessions sessions = (KeyedFunction.Sessions) requireNonNull(function.locality());
    List<Column> columns = StreamPlan.findLeaf(function.plan()).getOutputColumns();
    this.key = key;
    this.output = output;
    this.listener = listener;
    startIndex = columns.indexOf(sessions.start());
    orderIndex = columns.indexOf(sessions.order().column());
    gapMicros = sessions.gapMicros();
    storesSessions = function.storedRows() == KeyedFunction.StoredRows.RESULT;
    loaded = new WeightedRows(key.store().layout);
    changes = new Intervals(key.changes(), key.changedRows());
  }

  @Override
  public boolean runOnce() {
    if (appliedCount == key.changedRows().length) {
      return true;
    }
    addAttemptSteps(gapMicros, 1);
    return false;
  }

  /**
   * Loads the rows around the next change, and repeats with a wider range until that has a boundary
   * on both sides.
   */
  private void addAttemptSteps(long marginMicros, int blockCount) {
    long changeMicros = changes.minStarts[appliedCount];
    long firstMicros = LongMath.saturatedSubtract(changeMicros, marginMicros);
    boolean hasFirstRow = firstMicros == Long.MIN_VALUE || marginMicros == Long.MAX_VALUE;
    key.addLoadSteps(
        key.getPosition(hasFirstRow ? Long.MIN_VALUE : firstMicros),
        key.getPosition(changeMicros),
        blockCount,
        loaded,
        end -> {
          int[] rows = loaded.getSortedRows();
          Intervals stored = new Intervals(loaded, rows);
          boolean hasLastRow = end.equals(key.getEndPosition());
          long lastEndMicros = rows.length == 0 ? Long.MIN_VALUE : stored.ends[rows.length - 1];
          long left = findBoundary(stored, changeMicros);
          // No row after the range starts before this time.
          long right =
              findBoundary(stored, storesSessions ? lastEndMicros : RowLayout.getPrefix(end));
          boolean hasLeft = storesSessions || hasFirstRow || firstMicros + gapMicros <= left;
          boolean hasRight = hasLastRow || right > changeMicros;
          if (!hasLeft || !hasRight) {
            addAttemptSteps(
                hasLeft ? marginMicros : LongMath.saturatedMultiply(marginMicros, 2),
                hasRight ? blockCount : 2 * blockCount);
            return;
          }
          output.addRows(
              loaded,
              Arrays.copyOfRange(
                  rows,
                  stored.countRowsBefore(left),
                  hasLastRow ? rows.length : stored.countRowsBefore(right)));
          int endIndex = hasLastRow ? changes.ends.length : changes.countRowsBefore(right);
          int[] changedRows = Arrays.copyOfRange(key.changedRows(), appliedCount, endIndex);
          appliedCount = endIndex;
          StepQueue steps = key.store().steps;
          output.addConsolidationSteps(steps);
          steps.addAction(() -> listener.accept(changedRows));
          steps.addAction(output::clear);
        });
  }

  /** Returns the last boundary of the changed and the loaded rows up to {@code maxMicros}. */
  private long findBoundary(Intervals stored, long maxMicros) {
    long boundary = maxMicros;
    while (true) {
      long start =
          Math.min(
              stored.minStarts[stored.countRowsBefore(boundary)],
              changes.minStarts[changes.countRowsBefore(boundary)]);
      if (start >= boundary) {
        return boundary;
      }
      boundary = start;
    }
  }
}

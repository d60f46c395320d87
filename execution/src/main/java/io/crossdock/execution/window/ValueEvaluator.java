package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The functions that return a value of another row: by distance, or by position in the frame. They
 * compute the index of that row among the eligible rows, which with IGNORE NULLS are those that
 * have a value. In a spilled partition the row need not be in memory.
 */
final class ValueEvaluator implements WindowEvaluator {
  private static final int NO_ROW = -1;
  private static final int NULL_RESULT = -2;

  private final WindowCall call;
  private final Partitions partitions;
  private final List<Evaluator> arguments;
  private final ArgumentWidth width;
  private final FrameFinder frames;
  private final boolean usesFrame;
  private final boolean isBackward;

  /** Not null during a spilled partition. */
  private @Nullable SpilledValues spilledValues;

  private final FlatVector candidates;
  private final FlatVector result;
  private final int[] ranges = new int[FrameFinder.FRAME_LENGTH];
  private final long[] sourceIndexes = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] sourceRows = new int[RowBatch.MAX_ROW_COUNT];
  private final int[] candidateIndexes = new int[RowBatch.MAX_ROW_COUNT];
  // With IGNORE NULLS: the rows that have a value, and the number of them before each row.
  private int[] eligibleRows = new int[0];
  private int[] eligibleCounts = new int[0];
  private long indexedVersion;

  /** The number of eligible rows of a spilled partition before the rows in memory. */
  private long droppedCount;

  ValueEvaluator(
      WindowCall call,
      Partitions partitions,
      List<Evaluator> arguments,
      ArgumentWidth width,
      FrameFinder frames) {
    this.call = call;
    this.partitions = partitions;
    this.arguments = arguments;
    this.width = width;
    this.frames = frames;
    usesFrame = call.name().endsWith("_value");
    isBackward = call.name().equals("lag") || call.name().equals("last_value");
    candidates = FlatVector.create(call.output().type());
    result = FlatVector.create(call.output().type());
  }

  /** If true, the call can read the same page of a spilled partition many times. */
  boolean hasVariableOffset() {
    return arguments.size() > 1 && !(call.arguments().get(1) instanceof Expression.Literal);
  }

  /** Precedes the first row of a spilled partition. The caller closes the result. */
  SpilledValues startSpilledPartition(
      SpilledPages pages, BlockLayout layout, @Nullable PageValueCache cache) {
    spilledValues = new SpilledValues(call, arguments.getFirst(), width, pages, layout, cache);
    return spilledValues;
  }

  void endSpilledPartition() {
    spilledValues = null;
  }

  @Override
  public void summarizeRows(RowBatch batch, long firstRow, BlockLayout layout) {
    Objects.requireNonNull(spilledValues).indexPage(batch, firstRow);
  }

  @Override
  public int limitRowCount(int[] rows, int count) {
    int maxCount = Math.min(count, width.getRowsPerBatch());
    if (spilledValues == null
        || spilledValues.getMaxValueBytes() * maxCount <= RowBatch.MAX_BYTES) {
      return maxCount;
    }
    findSources(rows, maxCount);
    long byteCount = 0;
    for (int i = 0; i < maxCount; i++) {
      byteCount +=
          isOnlyOnDisk(sourceIndexes[i]) ? spilledValues.getMaxValueBytes(sourceIndexes[i]) : 0;
      if (byteCount > RowBatch.MAX_BYTES) {
        return Math.max(1, i);
      }
    }
    return maxCount;
  }

  /** Requests the {@link SpilledValues} that must be loaded before {@link #evaluateRows}. */
  void requestValues(int[] rows, int count) {
    findSources(rows, count);
    long[] indexes = Arrays.stream(sourceIndexes, 0, count).filter(this::isOnlyOnDisk).toArray();
    Arrays.sort(indexes);
    int distinctCount = 0;
    for (long index : indexes) {
      if (distinctCount == 0 || indexes[distinctCount - 1] != index) {
        indexes[distinctCount++] = index;
      }
    }
    Objects.requireNonNull(spilledValues).requestValues(Arrays.copyOf(indexes, distinctCount));
  }

  @Override
  public ColumnVector evaluateRows(int[] rows, int count) {
    RowBatch batch = partitions.getBatch();
    findSources(rows, count);
    // The candidates are a NULL, then each row's default if there is one, then the found values.
    candidates.clear();
    candidates.appendNull();
    boolean hasDefault = arguments.size() == 3;
    if (hasDefault) {
      candidates.appendRange(arguments.get(2).evaluate(batch, rows, count), 0, count);
    }
    int foundCount = 0;
    for (int i = 0; i < count; i++) {
      long index = sourceIndexes[i];
      if (index < 0) {
        candidateIndexes[i] = index == NO_ROW && hasDefault ? 1 + i : 0;
      } else if (!isOnlyOnDisk(index)) {
        candidateIndexes[i] = candidates.getSize() + foundCount;
        sourceRows[foundCount++] = getEligibleRow(index);
      }
    }
    candidates.appendRange(
        arguments.getFirst().evaluate(batch, sourceRows, foundCount), 0, foundCount);
    if (spilledValues != null) {
      for (int i = 0; i < count; i++) {
        if (isOnlyOnDisk(sourceIndexes[i])) {
          candidateIndexes[i] = candidates.getSize();
          spilledValues.appendValue(sourceIndexes[i], candidates);
        }
      }
    }
    return result.selectRows(candidates, candidateIndexes, count);
  }

  @Override
  public int findInputStart(int row) {
    return usesFrame ? frames.findBoundaries(row, true).min().orElseThrow() : row;
  }

  @Override
  public int findInputEnd(int row) {
    return usesFrame ? frames.findBoundaries(row, true).max().orElseThrow() : row + 1;
  }

  @Override
  public void visitBoundaries(int row, IntConsumer visitor) {
    if (usesFrame) {
      frames.visitBoundaries(row, visitor);
    }
  }

  /** Fills {@code sourceIndexes}. */
  private void findSources(int[] rows, int count) {
    indexEligibleRows();
    ColumnVector offsets =
        arguments.size() > 1 ? arguments.get(1).evaluate(partitions.getBatch(), rows, count) : null;
    for (int i = 0; i < count; i++) {
      if (offsets != null && offsets.isNull(i)) {
        sourceIndexes[i] = NULL_RESULT;
        continue;
      }
      long offset =
          offsets == null
              ? 1
              : Math.clamp(offsets.getLong(i), -Integer.MAX_VALUE, Integer.MAX_VALUE);
      sourceIndexes[i] =
          usesFrame
              ? findInFrame(rows[i], offset)
              : findAtDistance(rows[i], isBackward ? -offset : offset);
    }
  }

  private long findAtDistance(int row, long distance) {
    if (distance == 0) {
      return countEligible(row) < countEligible(row + 1) ? countEligible(row) : NULL_RESULT;
    }
    long index =
        distance < 0 ? countEligible(row) + distance : countEligible(row + 1) + distance - 1;
    return index >= getStartIndex(row) && index < getEndIndex(row) ? index : NO_ROW;
  }

  private long findInFrame(int row, long ordinal) {
    if (ordinal <= 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    frames.findFrame(row, ranges, 0);
    int lastRange = ranges.length - 2;
    long remaining = ordinal;
    for (int i = 0; i <= lastRange; i += 2) {
      int range = isBackward ? lastRange - i : i;
      long first =
          range == 0 && frames.isStartUnbounded()
              ? getStartIndex(row)
              : countEligible(ranges[range]);
      long end =
          range == lastRange && frames.isEndUnbounded()
              ? getEndIndex(row)
              : countEligible(ranges[range + 1]);
      if (remaining <= end - first) {
        return isBackward ? end - remaining : first + remaining - 1;
      }
      remaining -= end - first;
    }
    return NO_ROW;
  }

  /** Returns the index of the first eligible row in the partition of {@code row}. */
  private long getStartIndex(int row) {
    return spilledValues == null ? countEligible(partitions.getPartitionStart(row)) : 0;
  }

  private long getEndIndex(int row) {
    return spilledValues == null
        ? countEligible(partitions.getPartitionEnd(row))
        : spilledValues.getValueCount();
  }

  /** While the rows in memory have gaps, all values are read from their pages. */
  private boolean isOnlyOnDisk(long index) {
    return spilledValues != null
        && index >= 0
        && (!partitions.getGaps().isEmpty()
            || index < droppedCount
            || index >= countEligible(partitions.getBatch().rowCount()));
  }

  private long countEligible(int endRow) {
    Partitions.Gap gap = partitions.findPrecedingGap(endRow);
    return gap == null
        ? droppedCount + countEligibleInBatch(endRow)
        : Objects.requireNonNull(spilledValues).countValuesBefore(gap.endPosition())
            + countEligibleInBatch(endRow)
            - countEligibleInBatch(gap.row());
  }

  private int countEligibleInBatch(int endRow) {
    return call.ignoresNulls() ? eligibleCounts[endRow] : endRow;
  }

  private int getEligibleRow(long index) {
    int indexInBatch = (int) (index - droppedCount);
    return call.ignoresNulls() ? eligibleRows[indexInBatch] : indexInBatch;
  }

  private void indexEligibleRows() {
    if (indexedVersion == partitions.getVersion()) {
      return;
    }
    indexedVersion = partitions.getVersion();
    droppedCount =
        spilledValues == null
            ? 0
            : spilledValues.countValuesBefore(
                Objects.requireNonNull(partitions.getPart()).precedingRowCount());
    if (call.ignoresNulls()) {
      ColumnVector values = arguments.getFirst().evaluate(partitions.getBatch());
      eligibleRows = new int[values.getSize()];
      eligibleCounts = new int[values.getSize() + 1];
      for (int i = 0; i < values.getSize(); i++) {
        eligibleRows[eligibleCounts[i]] = i;
        eligibleCounts[i + 1] = eligibleCounts[i] + (values.isNull(i) ? 0 : 1);
      }
    }
  }
}

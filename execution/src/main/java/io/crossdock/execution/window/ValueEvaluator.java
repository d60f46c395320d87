package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.function.NullPropagation;
import io.crossdock.plan.Expression;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.List;

/** The functions that return a value of another row: by distance, or by position in the frame. */
final class ValueEvaluator implements WindowEvaluator {
  private static final int NO_ROW = -1;

  private final WindowCall call;
  private final Partitions partitions;
  private final List<Evaluator> arguments;
  private final FrameFinder frames;
  private final boolean usesFrame;
  private final boolean isBackward;
  // True if the result is the value at one end of the frame, whatever lies between the ends.
  private final boolean readsFrameEnd;
  // The first value of a spilled partition, or for last_value its last.
  private final FlatVector partitionEndValue;
  private final FlatVector candidates;
  private final FlatVector result;
  private final int[] ranges = new int[FrameFinder.FRAME_LENGTH];
  private final int[] sourceRows = new int[RowBatch.MAX_ROW_COUNT];
  private final int[] candidateIndexes = new int[RowBatch.MAX_ROW_COUNT];
  // With IGNORE NULLS: the rows that have a value, and the number of them before each row.
  private int[] eligibleRows = new int[0];
  private int[] eligibleCounts = new int[0];
  private long indexedVersion;

  ValueEvaluator(
      WindowCall call, Partitions partitions, List<Evaluator> arguments, FrameFinder frames) {
    this.call = call;
    this.partitions = partitions;
    this.arguments = arguments;
    this.frames = frames;
    usesFrame = call.name().endsWith("_value");
    isBackward = call.name().equals("lag") || call.name().equals("last_value");
    readsFrameEnd =
        usesFrame
            && arguments.size() == 1
            && !call.ignoresNulls()
            && call.frame().exclusion() == WindowCall.Exclusion.NO_OTHERS;
    partitionEndValue = FlatVector.create(call.output().type());
    candidates = FlatVector.create(call.output().type());
    result = FlatVector.create(call.output().type());
  }

  @Override
  public ColumnVector evaluateRows(int[] rows, int count) {
    RowBatch batch = partitions.getBatch();
    if (call.ignoresNulls() && indexedVersion != partitions.getVersion()) {
      indexedVersion = partitions.getVersion();
      indexNonNullRows(arguments.getFirst().evaluate(batch));
    }
    // The candidates are a NULL, then each row's default if there is one, then the found values.
    candidates.clear();
    candidates.appendNull();
    boolean hasDefault = arguments.size() == 3;
    if (hasDefault) {
      candidates.appendRange(arguments.get(2).evaluate(batch, rows, count), 0, count);
    }
    ColumnVector offsets =
        arguments.size() > 1 ? arguments.get(1).evaluate(batch, rows, count) : null;
    int foundCount = 0;
    for (int i = 0; i < count; i++) {
      if (offsets != null && offsets.isNull(i)) {
        candidateIndexes[i] = 0;
        continue;
      }
      long offset =
          offsets == null
              ? 1
              : Math.clamp(offsets.getLong(i), -Integer.MAX_VALUE, Integer.MAX_VALUE);
      int source =
          usesFrame
              ? findFrameRow(rows[i], offset)
              : findRelativeRow(rows[i], isBackward ? -offset : offset);
      if (source == NO_ROW) {
        candidateIndexes[i] = hasDefault ? 1 + i : 0;
      } else {
        candidateIndexes[i] = candidates.getSize() + foundCount;
        sourceRows[foundCount++] = source;
      }
    }
    if (partitions.getPart() != null
        && readsFrameEnd
        && (isBackward ? frames.isEndUnbounded() : frames.isStartUnbounded())) {
      candidates.appendRepeated(partitionEndValue, 0, foundCount);
    } else {
      candidates.appendRange(
          arguments.getFirst().evaluate(batch, sourceRows, foundCount), 0, foundCount);
    }
    return NullPropagation.gatherRows(candidates, candidateIndexes, count, result);
  }

  @Override
  public int findInputStart(int row) {
    return usesFrame
        ? frames.findBoundaries(row, readsFrameEnd).min().orElseThrow()
        : row - getMaxDistance();
  }

  @Override
  public int findInputEnd(int row) {
    return usesFrame
        ? frames.findBoundaries(row, readsFrameEnd).max().orElseThrow()
        : row + 1 + getMaxDistance();
  }

  @Override
  public void summarizeRows(RowBatch batch, long firstRow) {
    if (isBackward || firstRow == 0) {
      partitionEndValue.clear();
      partitionEndValue.appendRow(
          arguments.getFirst().evaluate(batch), isBackward ? batch.rowCount() - 1 : 0);
    }
  }

  /** Returns how far {@code lag} or {@code lead} can reach, up to the size of the batch. */
  private int getMaxDistance() {
    Expression offset =
        call.arguments().size() > 1
            ? call.arguments().get(1)
            : Expression.Literal.ofLong(DataType.BIGINT, 1);
    int limit = partitions.getBatch().rowCount();
    return !call.ignoresNulls()
            && offset instanceof Expression.Literal(_, ScalarValue.LongValue(long distance))
        ? Math.abs(Math.clamp(distance, -limit, limit))
        : limit;
  }

  private int findRelativeRow(int row, long distance) {
    if (distance == 0) {
      return row;
    }
    long index =
        distance < 0 ? countEligible(row) + distance : countEligible(row + 1) + distance - 1;
    return index >= countEligible(partitions.getPartitionStart(row))
            && index < countEligible(partitions.getPartitionEnd(row))
        ? getEligibleRow(index)
        : NO_ROW;
  }

  private int findFrameRow(int row, long ordinal) {
    if (ordinal <= 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    frames.findFrame(row, ranges, 0);
    long remaining = ordinal;
    for (int i = 0; i < ranges.length; i += 2) {
      int range = isBackward ? ranges.length - 2 - i : i;
      int first = countEligible(ranges[range]);
      int end = countEligible(ranges[range + 1]);
      if (remaining <= end - first) {
        return getEligibleRow(isBackward ? end - remaining : first + remaining - 1);
      }
      remaining -= end - first;
    }
    return NO_ROW;
  }

  private int countEligible(int endRow) {
    return call.ignoresNulls() ? eligibleCounts[endRow] : endRow;
  }

  private int getEligibleRow(long index) {
    return call.ignoresNulls() ? eligibleRows[(int) index] : (int) index;
  }

  private void indexNonNullRows(ColumnVector values) {
    eligibleRows = new int[values.getSize()];
    eligibleCounts = new int[values.getSize() + 1];
    for (int i = 0; i < values.getSize(); i++) {
      eligibleRows[eligibleCounts[i]] = i;
      eligibleCounts[i + 1] = eligibleCounts[i] + (values.isNull(i) ? 0 : 1);
    }
  }
}

package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that return a value of another row: by distance, or by position in the frame. */
final class ValueEvaluator implements WindowEvaluator {
  private static final int NO_ROW = -1;

  private final WindowCall call;
  private final Partitions partitions;
  private final List<Evaluator> arguments;
  private final ArgumentWidth width;
  private final FrameFinder frames;
  private final boolean usesFrame;
  private final boolean isBackward;
  // The offset or ordinal if it is the same for all rows.
  private final @Nullable Long constantOffset;
  // True if the result is found by counting from one end of the frame, whatever lies beyond it.
  private final boolean countsFromFrameEnd;
  // True if that end is the partition's, so the result is one row of the partition, or NULL.
  private final boolean hasAnchor;
  // In a spilled partition: the value and position of that row, and the eligible rows seen.
  private final FlatVector anchorValue;
  private long anchorPosition = NO_ROW;
  private long summarizedCount;
  // In a spilled partition: a range that contains the offsets of all rows.
  private long minOffset;
  private long maxOffset;
  private LeadingValues leadingValues;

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
    constantOffset = findConstantOffset(call);
    countsFromFrameEnd =
        usesFrame
            && constantOffset != null
            && constantOffset > 0
            && call.frame().exclusion() == WindowCall.Exclusion.NO_OTHERS;
    hasAnchor =
        countsFromFrameEnd && (isBackward ? frames.isEndUnbounded() : frames.isStartUnbounded());
    anchorValue = FlatVector.create(call.output().type());
    leadingValues = new LeadingValues(call.output().type(), call.ignoresNulls());
    candidates = FlatVector.create(call.output().type());
    result = FlatVector.create(call.output().type());
  }

  @Override
  public int limitRowCount(int[] rows, int count) {
    return Math.min(count, width.getRowsPerBatch());
  }

  @Override
  public ColumnVector evaluateRows(int[] rows, int count) {
    RowBatch batch = partitions.getBatch();
    Partitions.Part part = partitions.getPart();
    if (part != null && hasAnchor) {
      return evaluateAnchored(rows, count, part.precedingRowCount());
    } else if (part != null && keepsLeadingValues()) {
      return evaluateLeading(rows, count, part.precedingRowCount());
    }
    indexNonNullRows();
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
      int source = findSource(rows[i], offset);
      if (source == NO_ROW) {
        candidateIndexes[i] = hasDefault ? 1 + i : 0;
      } else {
        candidateIndexes[i] = candidates.getSize() + foundCount;
        sourceRows[foundCount++] = source;
      }
    }
    candidates.appendRange(
        arguments.getFirst().evaluate(batch, sourceRows, foundCount), 0, foundCount);
    return result.selectRows(candidates, candidateIndexes, count);
  }

  private ColumnVector evaluateAnchored(int[] rows, int count, long firstPosition) {
    candidates.clear();
    candidates.appendNull();
    candidates.appendRange(anchorValue, 0, anchorValue.getSize());
    for (int i = 0; i < count; i++) {
      frames.findFrame(rows[i], ranges, 0);
      boolean isInFrame =
          anchorPosition != NO_ROW
              && (frames.isStartUnbounded() || anchorPosition >= firstPosition + ranges[0])
              && (frames.isEndUnbounded()
                  || anchorPosition < firstPosition + ranges[ranges.length - 1]);
      candidateIndexes[i] = isInFrame ? 1 : 0;
    }
    return result.selectRows(candidates, candidateIndexes, count);
  }

  private ColumnVector evaluateLeading(int[] rows, int count, long firstPosition) {
    collectLeadingValues();
    ColumnVector ordinals = arguments.get(1).evaluate(partitions.getBatch(), rows, count);
    for (int i = 0; i < count; i++) {
      frames.findFrame(rows[i], ranges, 0);
      long endPosition =
          frames.isEndUnbounded() ? Long.MAX_VALUE : firstPosition + ranges[ranges.length - 1];
      candidateIndexes[i] =
          ordinals.isNull(i)
              ? 0
              : leadingValues.findIndex(checkOrdinal(ordinals.getLong(i)), endPosition);
    }
    return result.selectRows(leadingValues.values, candidateIndexes, count);
  }

  private void collectLeadingValues() {
    if (leadingValues.getCount() < maxOffset) {
      RowBatch batch = partitions.getBatch();
      leadingValues.addValues(
          arguments.getFirst().evaluate(batch),
          Objects.requireNonNull(partitions.getPart()).precedingRowCount(),
          batch.rowCount(),
          maxOffset);
    }
  }

  private boolean hasVariableOrdinal() {
    return usesFrame
        && constantOffset == null
        && call.frame().exclusion() == WindowCall.Exclusion.NO_OTHERS;
  }

  /** Requires a spilled partition. A copy of most of its values would save no memory. */
  private boolean keepsLeadingValues() {
    return hasVariableOrdinal()
        && frames.isStartUnbounded()
        && maxOffset <= Objects.requireNonNull(partitions.getPart()).totalRowCount() / 4;
  }

  @Override
  public long getRetainedBytes() {
    return leadingValues.getRetainedBytes();
  }

  @Override
  public int findInputStart(int row) {
    indexNonNullRows();
    if (!usesFrame) {
      return Math.max(0, findRelativeRow(row, Math.min(0, isBackward ? -maxOffset : minOffset)));
    }
    int start = findBoundaries(row).min().orElseThrow();
    return searchesFromBoundedEnd() && frames.isStartUnbounded()
        ? Math.min(start, Math.max(0, findFrameRow(row, maxOffset)))
        : start;
  }

  @Override
  public int findInputEnd(int row) {
    indexNonNullRows();
    if (!usesFrame) {
      return getEndAfter(findRelativeRow(row, Math.max(0, isBackward ? -minOffset : maxOffset)));
    }
    int end = findBoundaries(row).max().orElseThrow();
    if (!frames.isEndUnbounded()) {
      return end;
    } else if (keepsLeadingValues()) {
      collectLeadingValues();
      return leadingValues.getCount() < maxOffset ? getEndAfter(NO_ROW) : end;
    }
    return searchesFromBoundedEnd()
        ? Math.max(end, getEndAfter(findFrameRow(row, maxOffset)))
        : end;
  }

  private int getEndAfter(int source) {
    return source == NO_ROW ? partitions.getBatch().rowCount() : source + 1;
  }

  private IntStream findBoundaries(int row) {
    return frames.findBoundaries(
        row, hasAnchor || searchesFromBoundedEnd() || keepsLeadingValues());
  }

  /** If true, only the row that it finds limits the search toward an unbounded end of the frame. */
  private boolean searchesFromBoundedEnd() {
    return (countsFromFrameEnd && !hasAnchor)
        || (hasVariableOrdinal() && !frames.isStartUnbounded());
  }

  private int findSource(int row, long offset) {
    return usesFrame
        ? findFrameRow(row, offset)
        : findRelativeRow(row, isBackward ? -offset : offset);
  }

  @Override
  public void summarizeRows(RowBatch batch, long firstRow, BlockLayout layout) {
    if (firstRow == 0) {
      anchorValue.clear();
      anchorPosition = NO_ROW;
      summarizedCount = 0;
      minOffset = Objects.requireNonNullElse(constantOffset, 1L);
      maxOffset = minOffset;
      leadingValues = new LeadingValues(call.output().type(), call.ignoresNulls());
    }
    if (constantOffset == null) {
      ColumnVector offsets = arguments.get(1).evaluate(batch);
      for (int row = 0; row < batch.rowCount(); row++) {
        if (!offsets.isNull(row)) {
          long offset = Math.clamp(offsets.getLong(row), -Integer.MAX_VALUE, Integer.MAX_VALUE);
          minOffset = Math.min(minOffset, offset);
          maxOffset = Math.max(maxOffset, offset);
        }
      }
    }
    if (!hasAnchor || (!isBackward && anchorPosition != NO_ROW)) {
      return;
    }
    long ordinal = Objects.requireNonNull(constantOffset);
    ColumnVector values = arguments.getFirst().evaluate(batch);
    int anchorRow = NO_ROW;
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!(call.ignoresNulls() && values.isNull(row))
          && (isBackward || ++summarizedCount == ordinal)) {
        anchorRow = row;
      }
    }
    if (anchorRow != NO_ROW) {
      anchorPosition = firstRow + anchorRow;
      anchorValue.clear();
      anchorValue.appendRow(values, anchorRow);
    }
  }

  private static @Nullable Long findConstantOffset(WindowCall call) {
    if (call.arguments().size() == 1) {
      return 1L;
    }
    return call.arguments().get(1)
            instanceof Expression.Literal(_, ScalarValue.LongValue(long offset))
        ? Long.valueOf(Math.clamp(offset, -Integer.MAX_VALUE, Integer.MAX_VALUE))
        : null;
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

  private static long checkOrdinal(long ordinal) {
    if (ordinal <= 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    return ordinal;
  }

  private int findFrameRow(int row, long ordinal) {
    frames.findFrame(row, ranges, 0);
    long remaining = checkOrdinal(ordinal);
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

  private void indexNonNullRows() {
    if (!call.ignoresNulls() || indexedVersion == partitions.getVersion()) {
      return;
    }
    indexedVersion = partitions.getVersion();
    ColumnVector values = arguments.getFirst().evaluate(partitions.getBatch());
    eligibleRows = new int[values.getSize()];
    eligibleCounts = new int[values.getSize() + 1];
    for (int i = 0; i < values.getSize(); i++) {
      eligibleRows[eligibleCounts[i]] = i;
      eligibleCounts[i + 1] = eligibleCounts[i] + (values.isNull(i) ? 0 : 1);
    }
  }
}

package io.crossdock.execution.window;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Computes the frame of a row: up to three ranges, because {@code EXCLUDE} can split it. */
final class FrameFinder {
  /** The number of integers that describe a frame: the start and exclusive end of each range. */
  static final int FRAME_LENGTH = 6;

  @FunctionalInterface
  interface BoundFinder {
    int findBound(int row);

    /**
     * Returns positions whose minimum is at most the bound of any row from {@code row} on, and
     * whose maximum is at least that of any row up to it.
     */
    default IntStream findExtremeBounds(int row) {
      return IntStream.of(findBound(row));
    }
  }

  private final Partitions partitions;
  private final WindowCall.Exclusion exclusion;
  private final BoundFinder startFinder;
  private final BoundFinder endFinder;
  private final boolean isStartUnbounded;
  private final boolean isEndUnbounded;

  FrameFinder(
      WindowCall.Frame frame,
      PlanNode.Window node,
      Partitions partitions,
      EvaluationContext context) {
    this.partitions = partitions;
    exclusion = frame.exclusion();
    // Without an order, all rows are peers.
    boolean hasOnlyPeers = node.sortKeys().isEmpty() && frame.mode() != WindowCall.FrameMode.ROWS;
    isStartUnbounded =
        frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
            || (hasOnlyPeers && frame.start().kind() == WindowCall.BoundKind.CURRENT_ROW);
    isEndUnbounded =
        frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING
            || (hasOnlyPeers && frame.end().kind() == WindowCall.BoundKind.CURRENT_ROW);
    startFinder = createFinder(frame.mode(), frame.start(), false, node, context);
    endFinder = createFinder(frame.mode(), frame.end(), true, node, context);
  }

  /** Returns true if every row's frame is its partition. */
  boolean isWholePartition() {
    return isStartUnbounded && isEndUnbounded && exclusion == WindowCall.Exclusion.NO_OTHERS;
  }

  boolean isStartUnbounded() {
    return isStartUnbounded;
  }

  boolean isEndUnbounded() {
    return isEndUnbounded;
  }

  /**
   * Returns the positions that determine the frame of {@code row}, optionally without its unbounded
   * sides.
   */
  IntStream findBoundaries(int row, boolean omitsUnbounded) {
    boolean usesPeers = excludesPeers();
    return Streams.concat(
        omitsUnbounded && isStartUnbounded ? IntStream.of(row) : startFinder.findExtremeBounds(row),
        omitsUnbounded && isEndUnbounded ? IntStream.of(row) : endFinder.findExtremeBounds(row),
        IntStream.of(
            usesPeers ? partitions.getPeerStart(row) : row,
            usesPeers ? partitions.getPeerEnd(row) : row + 1));
  }

  /** See {@link WindowEvaluator#visitBoundaries}. */
  void visitBoundaries(int row, IntConsumer visitor) {
    if (!isStartUnbounded) {
      visitor.accept(startFinder.findBound(row));
    }
    if (!isEndUnbounded) {
      visitor.accept(endFinder.findBound(row));
    }
    if (excludesPeers()) {
      visitor.accept(partitions.getPeerStart(row));
      visitor.accept(partitions.getPeerEnd(row));
    }
  }

  private boolean excludesPeers() {
    return exclusion == WindowCall.Exclusion.GROUP || exclusion == WindowCall.Exclusion.TIES;
  }

  /** Writes the ascending ranges of {@code row} to {@code ranges} at {@code offset}. */
  void findFrame(int row, int[] ranges, int offset) {
    int start = startFinder.findBound(row);
    int end = Math.max(start, endFinder.findBound(row));
    int excludedStart = end;
    int excludedEnd = end;
    if (exclusion != WindowCall.Exclusion.NO_OTHERS) {
      boolean excludesPeers = excludesPeers();
      excludedStart = Math.clamp(excludesPeers ? partitions.getPeerStart(row) : row, start, end);
      excludedEnd = Math.clamp(excludesPeers ? partitions.getPeerEnd(row) : row + 1, start, end);
    }
    boolean keepsRow = exclusion == WindowCall.Exclusion.TIES && row >= start && row < end;
    ranges[offset] = start;
    ranges[offset + 1] = excludedStart;
    ranges[offset + 2] = keepsRow ? row : excludedStart;
    ranges[offset + 3] = keepsRow ? row + 1 : excludedStart;
    ranges[offset + 4] = excludedEnd;
    ranges[offset + 5] = end;
  }

  private BoundFinder createFinder(
      WindowCall.FrameMode mode,
      WindowCall.Bound bound,
      boolean isEnd,
      PlanNode.Window node,
      EvaluationContext context) {
    int endShift = isEnd ? 1 : 0;
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> partitions::getPartitionStart;
      case UNBOUNDED_FOLLOWING -> partitions::getPartitionEnd;
      case CURRENT_ROW ->
          mode == WindowCall.FrameMode.ROWS
              ? row -> row + endShift
              : row -> partitions.getGroupStart(row, endShift);
      case PRECEDING, FOLLOWING -> {
        Expression expression = requireNonNull(bound.offset());
        Expression.Literal offset =
            new Expression.Literal(
                expression.type(), ConstantFolder.evaluateConstant(expression, context));
        checkOffset(offset, isEnd);
        boolean isPreceding = bound.kind() == WindowCall.BoundKind.PRECEDING;
        if (mode == WindowCall.FrameMode.RANGE) {
          yield new RangeBound(node, partitions, offset, isPreceding, isEnd, context);
        }
        long magnitude =
            Math.min(((ScalarValue.LongValue) offset.value()).value(), Integer.MAX_VALUE);
        long distance = (isPreceding ? -magnitude : magnitude) + endShift;
        yield mode == WindowCall.FrameMode.GROUPS
            ? row -> partitions.getGroupStart(row, distance)
            : row -> partitions.findRowAtDistance(row, distance);
      }
    };
  }

  private static void checkOffset(Expression.Literal offset, boolean isEnd) {
    String name = isEnd ? "frame ending offset" : "frame starting offset";
    boolean isValid =
        switch (offset.value()) {
          case ScalarValue.LongValue(long value) -> value >= 0;
          case ScalarValue.DoubleValue(double value) -> value >= 0;
          case ScalarValue.BytesValue number -> number.toBigDecimal(offset.type()).signum() >= 0;
          case ScalarValue.Int128Value(long high, long low) ->
              offset.type().equals(DataType.INTERVAL)
                  ? Intervals.compare(high, low, 0, 0) >= 0
                  : high >= 0;
          default ->
              throw new QueryException(SqlState.NULL_VALUE_NOT_ALLOWED, name + " must not be null");
        };
    if (!isValid) {
      throw new QueryException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, name + " must not be negative");
    }
  }
}

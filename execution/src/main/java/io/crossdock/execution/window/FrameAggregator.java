package io.crossdock.execution.window;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregateSignature;
import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.expression.Evaluator;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Expression;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an aggregate over frames, with each distinct frame as one group of an accumulator.
 * Unless a {@link SlidingFrame} computes the states, short frames add their rows. Long ones merge
 * the states of a segment tree, in logarithmic time and without subtraction, so that every frame
 * has the result of a plain aggregation.
 */
final class FrameAggregator implements WindowEvaluator {
  private static final int FAN_OUT_BITS = 2;
  private static final int FAN_OUT = 1 << FAN_OUT_BITS;
  private static final int MAX_DIRECT_ROWS_PER_ROW = 8;
  private static final int CAPACITY = RowBatch.MAX_ROW_COUNT;
  private static final int[] ALL_GROUPS = IntStream.range(0, CAPACITY).toArray();

  private final Partitions partitions;
  private final List<Evaluator> arguments;
  private final ArgumentWidth width;
  private final FrameFinder frames;
  private final int filterIndex;
  private final AggregateSignature signature;
  private final Accumulator accumulator;
  private final RowBuffer states;
  private final FlatVector result;
  private final DictionaryVector sharedResult;
  private final WindowCall call;

  /** If false, only {@link BoundaryBlocks} need the summaries. */
  private final boolean summarizesOutside;

  private @Nullable BlockSummaries summaries;
  private final @Nullable SlidingFrame slidingFrame;
  private boolean isSliding;
  // Entry k holds the state of each aligned block of FAN_OUT^(k + 1) rows.
  private final List<RowBuffer> levels = new ArrayList<>();
  private final int[] ranges = new int[CAPACITY * FrameFinder.FRAME_LENGTH];
  private final int[] groupOfRow = new int[CAPACITY];
  // Rows, or nodes of one level, that wait to be added to their groups.
  private final int[] pendingNodes = new int[CAPACITY];
  private final int[] pendingGroups = new int[CAPACITY];
  private int pendingCount;
  private int maxPendingCount;
  private long version;

  // The frames whose results are the dictionary of sharedResult.
  private int[] sharedRanges = new int[0];

  // The state of the rows that are in every frame but not in memory.
  private @Nullable List<FlatVector> outsideState;

  // The state of the rows of each gap.
  private List<List<FlatVector>> gapStates = List.of();

  FrameAggregator(
      WindowCall call,
      Partitions partitions,
      List<Evaluator> arguments,
      ArgumentWidth width,
      FrameFinder frames,
      int filterIndex,
      @Nullable SlidingFrame slidingFrame) {
    this.slidingFrame = frames.isWholePartition() ? null : slidingFrame;
    this.partitions = partitions;
    this.arguments = arguments;
    this.width = width;
    this.frames = frames;
    this.filterIndex = filterIndex;
    signature =
        AggregateRegistry.resolve(
            call.name(), call.arguments().stream().map(Expression::type).toList());
    accumulator =
        AggregateRegistry.createAccumulator(
            AggregateCall.of(call.output(), call.name(), call.arguments()));
    states = new RowBuffer(signature.stateTypes());
    result = FlatVector.create(call.output().type());
    sharedResult = new DictionaryVector(call.output().type());
    this.call = call;
    summarizesOutside =
        signature.isMergeable() && (frames.isStartUnbounded() || frames.isEndUnbounded());
  }

  /** A group holds one value, or all values of its frame if the function is not mergeable. */
  @Override
  public int limitRowCount(int[] rows, int count) {
    int maxValueCount = width.getRowsPerBatch();
    if (signature.isMergeable() && count <= maxValueCount) {
      return count;
    }
    int maxCount = frames.isWholePartition() ? count : Math.min(count, maxValueCount);
    findDistinctFrames(rows, maxCount);
    long valueCount = 0;
    for (int i = 0; i < maxCount; i++) {
      if (i == 0 || groupOfRow[i] != groupOfRow[i - 1]) {
        int offset = groupOfRow[i] * FrameFinder.FRAME_LENGTH;
        for (int range = offset; range < offset + FrameFinder.FRAME_LENGTH; range += 2) {
          int length = ranges[range + 1] - ranges[range];
          valueCount += signature.isMergeable() ? Math.min(1, length) : length;
        }
        if (i > 0 && valueCount > maxValueCount) {
          return i;
        }
      }
    }
    return maxCount;
  }

  @Override
  public ColumnVector evaluateRows(int[] rows, int count) {
    if (version != partitions.getVersion()) {
      version = partitions.getVersion();
      levels.clear();
      sharedRanges = new int[0];
      maxPendingCount = Math.min(CAPACITY, width.getRowsPerBatch());
      outsideState = summarizeOutside();
      gapStates = partitions.getGaps().stream().map(gap -> getSummaries().mergeGap(gap)).toList();
      isSliding = slidingFrame != null && slidingFrame.startRows(partitions.getBatch());
    }
    int groupCount = findDistinctFrames(rows, count);
    if (signature.isMergeable() && maxPendingCount == CAPACITY) {
      aggregateFrames(groupCount, count);
      accumulator.readResults(groupOfRow, count, result);
      return result;
    }
    // A large result is computed once for all rows with its frame, also across batches.
    int[] groupRanges = Arrays.copyOf(ranges, groupCount * FrameFinder.FRAME_LENGTH);
    FlatVector values = sharedResult.getBase();
    if (!Arrays.equals(groupRanges, sharedRanges)) {
      aggregateFrames(groupCount, count);
      values = FlatVector.create(result.getType());
      accumulator.readResults(IntStream.range(0, groupCount).toArray(), groupCount, values);
      sharedRanges = groupRanges;
    }
    System.arraycopy(groupOfRow, 0, sharedResult.reset(values, count), 0, count);
    return sharedResult;
  }

  /** Aggregates the frames in {@link #ranges}, which it overwrites, for {@code count} rows. */
  private void aggregateFrames(int groupCount, int count) {
    if (slidingFrame != null && isSliding) {
      startGroups(groupCount);
      accumulator.mergeStates(
          ALL_GROUPS, slidingFrame.computeStates(ranges, groupCount), groupCount);
      return;
    }
    int rangeCount = groupCount * FrameFinder.FRAME_LENGTH / 2;
    long totalLength = 0;
    int maxLength = 0;
    for (int i = 0; i < rangeCount; i++) {
      totalLength += ranges[2 * i + 1] - ranges[2 * i];
      maxLength = Math.max(maxLength, ranges[2 * i + 1] - ranges[2 * i]);
    }
    int topLevel = 0;
    if (signature.isMergeable() && totalLength > (long) MAX_DIRECT_ROWS_PER_ROW * count) {
      topLevel = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(maxLength)) / FAN_OUT_BITS;
    }
    while (levels.size() < topLevel) {
      buildLevel();
    }
    startGroups(groupCount);
    for (int level = 0; level <= topLevel; level++) {
      for (int i = 0; i < rangeCount; i++) {
        addRangeEnds(i, level, level == topLevel);
      }
      flushNodes(level);
    }
  }

  private void startGroups(int groupCount) {
    accumulator.clear();

    accumulator.ensureGroupCount(groupCount);
    if (outsideState != null) {
      mergeState(outsideState, ALL_GROUPS, groupCount);
    }
    for (int gap = 0; gap < gapStates.size(); gap++) {
      int row = partitions.getGaps().get(gap).row();
      int[] groups =
          IntStream.range(0, groupCount * FrameFinder.FRAME_LENGTH / 2)
              .filter(range -> ranges[2 * range] < row && row < ranges[2 * range + 1])
              .map(range -> 2 * range / FrameFinder.FRAME_LENGTH)
              .toArray();
      mergeState(gapStates.get(gap), groups, groups.length);
    }
  }

  private void mergeState(List<FlatVector> state, int[] groups, int groupCount) {
    if (groupCount > 0) {
      accumulator.mergeStates(
          groups,
          state.stream().map(column -> new ConstantVector(column, groupCount)).toList(),
          groupCount);
    }
  }

  @Override
  public int findInputStart(int row) {
    return frames.findBoundaries(row, summarizesOutside).min().orElseThrow();
  }

  @Override
  public int findInputEnd(int row) {
    return frames.findBoundaries(row, summarizesOutside).max().orElseThrow();
  }

  @Override
  public boolean needsWholeFrame() {
    return !signature.isMergeable();
  }

  @Override
  public void visitBoundaries(int row, IntConsumer visitor) {
    frames.visitBoundaries(row, visitor);
  }

  @Override
  public void summarizeRows(RowBatch batch, long firstRow, BlockLayout layout) {
    if (summarizesOutside) {
      addSummaries(batch, firstRow, layout);
    }
  }

  @Override
  public void summarizeBlock(RowBatch block, long firstRow, BlockLayout layout) {
    if (!summarizesOutside) {
      addSummaries(block, firstRow, layout);
    }
  }

  @Override
  public long getSummaryBytes() {
    return summaries == null ? 0 : summaries.getRetainedBytes();
  }

  private BlockSummaries getSummaries() {
    summaries = summaries == null ? new BlockSummaries(call, signature) : summaries;
    return summaries;
  }

  private void addSummaries(RowBatch batch, long firstRow, BlockLayout layout) {
    int[] rows =
        IntStream.range(0, batch.rowCount()).filter(row -> passesFilter(batch, row)).toArray();
    getSummaries()
        .addRows(
            layout,
            firstRow,
            batch.rowCount(),
            rows,
            arguments.stream()
                .map(argument -> argument.evaluate(batch, rows, rows.length))
                .toList());
  }

  private @Nullable List<FlatVector> summarizeOutside() {
    Partitions.Part part = partitions.getPart();
    if (part == null || !summarizesOutside) {
      return null;
    }
    return getSummaries()
        .mergeOutside(
            frames.isStartUnbounded() ? part.precedingRowCount() : 0,
            frames.isEndUnbounded()
                ? partitions.getPosition(partitions.getBatch().rowCount())
                : part.totalRowCount());
  }

  private boolean passesFilter(RowBatch batch, int row) {
    return filterIndex < 0
        || (!batch.getColumn(filterIndex).isNull(row)
            && batch.getColumn(filterIndex).getBoolean(row));
  }

  /** Gives consecutive rows with equal frames one group, and returns the group count. */
  private int findDistinctFrames(int[] rows, int count) {
    int length = FrameFinder.FRAME_LENGTH;
    int groupCount = 0;
    for (int i = 0; i < count; i++) {
      // The second entry of the previous frame is the end of its partition.
      if (i > 0 && frames.isWholePartition() && rows[i] < ranges[(groupCount - 1) * length + 1]) {
        groupOfRow[i] = groupCount - 1;
        continue;
      }
      int offset = groupCount * length;
      frames.findFrame(rows[i], ranges, offset);
      if (i == 0
          || !Arrays.equals(ranges, offset - length, offset, ranges, offset, offset + length)) {
        groupCount++;
      }
      groupOfRow[i] = groupCount - 1;
    }
    return groupCount;
  }

  /** Adds the nodes of a range that have no parent within it, and narrows it to the parents. */
  private void addRangeEnds(int rangeIndex, int level, boolean isTopLevel) {
    int start = ranges[2 * rangeIndex];
    int end = ranges[2 * rangeIndex + 1];
    int group = 2 * rangeIndex / FrameFinder.FRAME_LENGTH;
    while (start < end && (isTopLevel || start % FAN_OUT != 0)) {
      addNode(level, start++, group);
    }
    while (start < end && end % FAN_OUT != 0) {
      addNode(level, --end, group);
    }
    ranges[2 * rangeIndex] = start >> FAN_OUT_BITS;
    ranges[2 * rangeIndex + 1] = end >> FAN_OUT_BITS;
  }

  private void buildLevel() {
    int childLevel = levels.size();
    int nodeCount = partitions.getBatch().rowCount() >> ((childLevel + 1) * FAN_OUT_BITS);
    RowBuffer level = new RowBuffer(signature.stateTypes());
    List<FlatVector> columns = signature.stateTypes().stream().map(FlatVector::create).toList();
    for (int first = 0; first < nodeCount; first += maxPendingCount) {
      int count = Math.min(maxPendingCount, nodeCount - first);
      accumulator.clear();
      accumulator.ensureGroupCount(count);
      for (int child = 0; child < count * FAN_OUT; child++) {
        addNode(childLevel, first * FAN_OUT + child, child >> FAN_OUT_BITS);
      }
      flushNodes(childLevel);
      accumulator.readStates(IntStream.range(0, count).toArray(), count, columns);
      level.appendBatch(new RowBatch(columns, count));
    }
    levels.add(level);
  }

  private void addNode(int level, int node, int group) {
    if (level == 0 && !passesFilter(partitions.getBatch(), node)) {
      return;
    }
    pendingNodes[pendingCount] = node;
    pendingGroups[pendingCount++] = group;
    if (pendingCount == maxPendingCount) {
      flushNodes(level);
    }
  }

  private void flushNodes(int level) {
    if (pendingCount > 0 && level == 0) {
      List<ColumnVector> values =
          arguments.stream()
              .map(argument -> argument.evaluate(partitions.getBatch(), pendingNodes, pendingCount))
              .toList();
      accumulator.addRows(pendingGroups, values, pendingCount);
    } else if (pendingCount > 0) {
      states.clear();
      states.appendRows(levels.get(level - 1).getBatch(), pendingNodes, 0, pendingCount);
      accumulator.mergeStates(pendingGroups, states.getBatch().columns(), pendingCount);
    }
    pendingCount = 0;
  }
}

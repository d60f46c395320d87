package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.AbstractAccumulator;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.sort.Pivots;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.text.ValueText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Collects fixed-width values as 64-bit words of the same order, and selects percentiles by
 * quickselect. The state is the array of the words. The result is an array with one element per
 * percentile.
 */
public final class PercentileAccumulator extends AbstractAccumulator {
  public static final List<DataType> STATE_TYPES = List.of(DataType.ofArray(DataType.BIGINT));

  private static final long[] NO_WORDS = new long[0];
  private static final int BYTES_PER_GROUP = 32;
  private static final int MIN_CAPACITY = 2;
  private static final int MAX_SORTED_COUNT = 128;
  private static final int WORDS_PER_STEP = 1 << 17;

  private record Percentile(double fraction, boolean interpolates) {
    double getPosition(int count) {
      return CollectingFunctions.findPercentilePosition(fraction, count, interpolates);
    }
  }

  /** Words of a group that are at least those before them, and at most those after them. */
  private record Range(int groupId, int from, int to) {}

  private final List<Percentile> percentiles = new ArrayList<>();
  private final long directionMask;
  private final Deque<Range> pendingRanges = new ArrayDeque<>();
  private long[][] words = new long[0][];
  private int[] counts = new int[0];
  private long[] scratch = NO_WORDS;
  private long totalCapacity;
  private int preparedCount;

  /** See {@code AggregateRegistry.SELECT_PERCENTILES} for the arguments. */
  public PercentileAccumulator(List<Expression> arguments) {
    Expression trueLiteral = Expression.Literal.ofBoolean(true);
    directionMask = arguments.get(1).equals(trueLiteral) ? 0 : -1;
    for (int i = 2; i < arguments.size(); i += 2) {
      ScalarValue fraction = ((Expression.Literal) arguments.get(i)).value();
      percentiles.add(
          new Percentile(
              ((ScalarValue.DoubleValue) fraction).value(),
              arguments.get(i + 1).equals(trueLiteral)));
    }
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments.subList(0, 1), rowCount);
    int count = rows.getRowCount();
    int[] groups = rows.getGroupIds();
    long[] values = encodeValues(rows.getColumn(0), count);
    for (int row = 0; row < count; row++) {
      int groupId = groups[row];
      reserveWords(groupId, 1)[counts[groupId]++] = values[row] ^ directionMask;
    }
  }

  private long[] encodeValues(FlatVector column, int count) {
    scratch = scratch.length < count ? new long[count] : scratch;
    if (!(column instanceof DoubleVector doubles)) {
      return IntegerColumns.readValues(column, count, scratch);
    }
    for (int row = 0; row < count; row++) {
      scratch[row] = invertIfNegative(Double.doubleToLongBits(doubles.getValues()[row]));
    }
    return scratch;
  }

  /** Converts between the bits of a double and a word of the same order, in both directions. */
  private static long invertIfNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  private long[] reserveWords(int groupId, int addedCount) {
    int capacity = words[groupId].length;
    if (addedCount > capacity - counts[groupId]) {
      long newCapacity =
          Math.max((long) counts[groupId] + addedCount, 2L * capacity + MIN_CAPACITY);
      HeapGuard.checkGrowth((long) capacity * Long.BYTES, newCapacity * Long.BYTES);
      words[groupId] = Arrays.copyOf(words[groupId], Math.toIntExact(newCapacity));
      totalCapacity += newCapacity - capacity;
    }
    return words[groupId];
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    ColumnVector column = states.getFirst();
    ArrayVector arrays = (ArrayVector) column.getBase();
    long[] elements = ((LongVector) arrays.getElements()).getValues();
    for (int row = 0; row < rowCount; row++) {
      int groupId = groupIds[row];
      int index = column.getBaseIndex(row);
      if (!arrays.isNull(index)) {
        int length = arrays.getLengths()[index];
        System.arraycopy(
            elements,
            arrays.getStarts()[index],
            reserveWords(groupId, length),
            counts[groupId],
            length);
        counts[groupId] += length;
      }
    }
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    ArrayVector arrays = (ArrayVector) states.getFirst();
    arrays.clear();
    long[] elements =
        resetLongs(
            arrays.getElements(),
            Arrays.stream(groupIds, 0, count).map(groupId -> counts[groupId]).sum());
    for (int i = 0, start = 0; i < count; i++) {
      int length = counts[groupIds[i]];
      System.arraycopy(words[groupIds[i]], 0, elements, start, length);
      arrays.appendView(start, length);
      start += length;
    }
  }

  @Override
  public boolean prepareResults(int[] groupIds, int count) {
    for (long wordCount = 0; wordCount < WORDS_PER_STEP; ) {
      Range range = pendingRanges.poll();
      if (range == null && preparedCount == count) {
        return true;
      } else if (range == null) {
        int groupId = groupIds[preparedCount++];
        range = new Range(groupId, 0, counts[groupId]);
      }
      narrowRange(range.groupId(), range.from(), range.to());
      wordCount += range.to() - range.from();
    }
    return false;
  }

  private void narrowRange(int groupId, int from, int to) {
    long[] values = words[groupId];
    if (to - from <= MAX_SORTED_COUNT) {
      Arrays.sort(values, from, to);
      return;
    }
    long pivot = Pivots.sampleMedian(values, from, to);
    int split = Pivots.partitionBelow(values, from, to, pivot);
    if (split > from) {
      addRange(groupId, from, split);
    } else {
      // The pivot is the minimum, and its copies need no order.
      split = pivot == Long.MAX_VALUE ? to : Pivots.partitionBelow(values, from, to, pivot + 1);
    }
    addRange(groupId, split, to);
  }

  private void addRange(int groupId, int from, int to) {
    for (Percentile percentile : percentiles) {
      double position = percentile.getPosition(counts[groupId]);
      if (position > from - 1 && position < to) {
        pendingRanges.push(new Range(groupId, from, to));
        return;
      }
    }
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    while (!prepareResults(groupIds, count)) {
      // Each iteration has done one step.
    }
    preparedCount = 0;
    ArrayVector arrays = (ArrayVector) results;
    arrays.clear();
    for (int i = 0; i < count; i++) {
      for (Percentile percentile : percentiles) {
        appendPercentile(groupIds[i], percentile, arrays.getElements());
      }
      arrays.appendView(i * percentiles.size(), percentiles.size());
    }
  }

  private void appendPercentile(int groupId, Percentile percentile, FlatVector output) {
    if (counts[groupId] == 0) {
      output.appendNull();
      return;
    }
    double position = percentile.getPosition(counts[groupId]);
    long lower = words[groupId][(int) position] ^ directionMask;
    long upper = words[groupId][(int) Math.ceil(position)] ^ directionMask;
    if (output instanceof DoubleVector doubles) {
      doubles.appendDouble(
          CollectingFunctions.interpolateValues(
              Double.longBitsToDouble(invertIfNegative(lower)),
              Double.longBitsToDouble(invertIfNegative(upper)),
              position));
    } else {
      ValueText.appendInteger(lower, output);
    }
  }

  @Override
  public void clear() {
    Arrays.fill(words, 0, getGroupCount(), NO_WORDS);
    totalCapacity = 0;
    super.clear();
  }

  @Override
  public long getRetainedBytes() {
    return totalCapacity * Long.BYTES + (long) words.length * BYTES_PER_GROUP;
  }

  @Override
  protected void growArrays(int groupCapacity) {
    words = Arrays.copyOf(words, groupCapacity);
    counts = Arrays.copyOf(counts, groupCapacity);
  }

  @Override
  protected void initializeGroups(int start, int end) {
    Arrays.fill(words, start, end, NO_WORDS);
    Arrays.fill(counts, start, end, 0);
  }
}

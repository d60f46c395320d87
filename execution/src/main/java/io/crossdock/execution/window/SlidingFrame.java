package io.crossdock.execution.window;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import com.google.common.primitives.Ints;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregate state of each frame from that of the previous one, in amortized constant
 * time: counts and exact sums by addition and subtraction, and extremes with a monotonic deque.
 */
final class SlidingFrame {
  private enum Kind {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX
  }

  private final Kind kind;
  private final int argumentIndex;
  private final int filterIndex;
  private final List<FlatVector> states;
  private @Nullable ColumnVector values;
  private @Nullable ColumnVector filter;
  private int start;
  private int end;
  private long valueCount;
  private long sum;

  /** From {@link #dequeStart}, the rows of the frame that no later row supersedes. */
  private int[] deque = new int[16];

  private int dequeStart;
  private int dequeEnd;

  private SlidingFrame(Kind kind, int argumentIndex, int filterIndex, List<DataType> stateTypes) {
    this.kind = kind;
    this.argumentIndex = argumentIndex;
    this.filterIndex = filterIndex;
    states = stateTypes.stream().map(FlatVector::create).toList();
  }

  /** Returns null unless the function, its argument and its frame are supported. */
  static @Nullable SlidingFrame createIfSupported(WindowCall call, List<Column> columns) {
    Kind kind = Enums.getIfPresent(Kind.class, call.name().toUpperCase(Locale.ROOT)).orNull();
    List<DataType> types = call.arguments().stream().map(Expression::type).toList();
    WindowCall.Frame frame = call.frame();
    // An offset of months or days can move a bound backwards, which a deque cannot follow.
    boolean mayMoveBackwards =
        frame.mode() == WindowCall.FrameMode.RANGE
            && (frame.start().offset() != null || frame.end().offset() != null);
    if (kind == null
        || frame.exclusion() != WindowCall.Exclusion.NO_OTHERS
        || types.size() > 1
        || !call.arguments().stream().allMatch(Column.class::isInstance)
        || (kind != Kind.COUNT
            && !Set.of(PhysicalType.INT, PhysicalType.LONG)
                .contains(types.getFirst().getPhysicalType()))
        || ((kind == Kind.MIN || kind == Kind.MAX) && mayMoveBackwards)) {
      return null;
    }
    return new SlidingFrame(
        kind,
        types.isEmpty() ? -1 : ColumnLayout.getIndex(columns, (Column) call.arguments().getFirst()),
        call.filter() == null ? -1 : ColumnLayout.getIndex(columns, call.filter()),
        AggregateRegistry.resolve(call.name(), types).stateTypes());
  }

  /** Starts on the rows of {@code batch}. Returns false if a sum of them could exceed 64 bits. */
  boolean startRows(RowBatch batch) {
    values = argumentIndex < 0 ? null : batch.getColumn(argumentIndex);
    filter = filterIndex < 0 ? null : batch.getColumn(filterIndex);
    emptyFrame(0);
    long magnitudeBits = 0;
    for (int row = 0; (kind == Kind.SUM || kind == Kind.AVG) && row < batch.rowCount(); row++) {
      magnitudeBits |= getValue(row) ^ (getValue(row) >> 63);
    }
    return (double) magnitudeBits * batch.rowCount() < 0x1p62;
  }

  /** Returns the states of the first {@code count} frames of {@link FrameFinder#findFrame}. */
  List<FlatVector> computeStates(int[] ranges, int count) {
    states.forEach(state -> state.reset(count));
    FlatVector results = states.get(kind == Kind.AVG ? 1 : 0);
    for (int i = 0; i < count; i++) {
      moveFrame(ranges[i * FrameFinder.FRAME_LENGTH], ranges[i * FrameFinder.FRAME_LENGTH + 1]);
      if (kind == Kind.COUNT || kind == Kind.AVG) {
        setValue(states.getFirst(), i, valueCount);
      }
      if (kind != Kind.COUNT && valueCount == 0) {
        results.setNull(i);
      } else if (kind != Kind.COUNT) {
        setValue(results, i, isExtreme() ? getValue(deque[dequeStart]) : sum);
      }
    }
    if (states.getLast() != results) {
      // The carries of a sum of 64-bit values.
      Arrays.fill(((LongVector) states.getLast()).getValues(), 0, count, 0);
    }
    return states;
  }

  private void emptyFrame(int row) {
    start = row;
    end = row;
    valueCount = 0;
    sum = 0;
    dequeStart = 0;
    dequeEnd = 0;
  }

  private void moveFrame(int newStart, int newEnd) {
    if (newStart >= end || (isExtreme() && (newStart < start || newEnd < end))) {
      emptyFrame(newStart);
    }
    while (end < newEnd) {
      addRow(end++, 1);
    }
    while (start > newStart) {
      addRow(--start, 1);
    }
    while (end > newEnd) {
      addRow(--end, -1);
    }
    while (start < newStart) {
      addRow(start++, -1);
    }
  }

  /** A {@code weight} of -1 removes the row. */
  private void addRow(int row, int weight) {
    if ((values != null && values.isNull(row))
        || (filter != null && (filter.isNull(row) || !filter.getBoolean(row)))) {
      return;
    }
    valueCount += weight;
    if (!isExtreme()) {
      sum += kind == Kind.COUNT ? 0 : weight * getValue(row);
    } else if (weight > 0) {
      pushRow(row);
    } else if (deque[dequeStart] == row) {
      dequeStart++;
    }
  }

  private void pushRow(int row) {
    long mask = kind == Kind.MIN ? -1 : 0;
    long rank = getValue(row) ^ mask;
    while (dequeEnd > dequeStart && (getValue(deque[dequeEnd - 1]) ^ mask) <= rank) {
      dequeEnd--;
    }
    if (dequeEnd == deque.length) {
      dequeEnd -= dequeStart;
      System.arraycopy(deque, dequeStart, deque, 0, dequeEnd);
      dequeStart = 0;
      deque = Ints.ensureCapacity(deque, 2 * dequeEnd, 0);
    }
    deque[dequeEnd++] = row;
  }

  private boolean isExtreme() {
    return kind == Kind.MIN || kind == Kind.MAX;
  }

  private long getValue(int row) {
    return values instanceof LongVector longs
        ? longs.getValues()[row]
        : ((IntVector) requireNonNull(values)).getValues()[row];
  }

  private static void setValue(FlatVector vector, int row, long value) {
    if (vector instanceof LongVector longs) {
      longs.getValues()[row] = value;
    } else {
      ((IntVector) vector).getValues()[row] = (int) value;
    }
  }
}

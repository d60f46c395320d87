package io.crossdock.execution.window;

import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import io.crossdock.execution.function.datetime.DateTimeArithmetic;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds a {@code RANGE} bound with an offset by binary search for the row's key plus the offset.
 */
final class RangeBound implements FrameFinder.BoundFinder {
  private final Partitions partitions;
  private final SortKey key;
  private final int keyIndex;
  private final Expression.Literal offset;
  private final boolean subtracts;
  private final boolean isEnd;
  private final ZoneId zone;
  private final long maxRegressionMicros;

  RangeBound(
      PlanNode.Window node,
      Partitions partitions,
      Expression.Literal offset,
      boolean isPreceding,
      boolean isEnd,
      EvaluationContext context) {
    this.partitions = partitions;
    key = node.sortKeys().getFirst();
    keyIndex = ColumnLayout.getIndex(node.input().getOutputColumns(), key.column());
    this.offset = offset;
    subtracts = isPreceding == key.isAscending();
    this.isEnd = isEnd;
    zone =
        key.column().type().equals(DataType.TIMESTAMPTZ)
            ? TimeZones.parseZone(context.timeZone())
            : ZoneOffset.UTC;
    maxRegressionMicros = computeMaxRegressionMicros();
  }

  /**
   * Adding months or days is not monotonic: 30 March 23:00 minus a month is later than 31 March
   * 00:00 minus a month, and a clock change has a similar effect.
   */
  private long computeMaxRegressionMicros() {
    if (!offset.type().equals(DataType.INTERVAL)
        || !(offset.value() instanceof ScalarValue.Int128Value(long monthsAndDays, _))
        || monthsAndDays == 0) {
      return 0;
    }
    long clockChangeMicros =
        zone.getRules().getTransitions().stream()
            .mapToLong(transition -> TimeUnit.MICROSECONDS.convert(transition.getDuration().abs()))
            .max()
            .orElse(0);
    return 2 * clockChangeMicros + (Intervals.getMonths(monthsAndDays) == 0 ? 0 : MICROS_PER_DAY);
  }

  @Override
  public int findBound(int row) {
    return searchBound(row, 0);
  }

  @Override
  public IntStream findExtremeBounds(int row) {
    return IntStream.of(
        searchBound(row, -maxRegressionMicros), searchBound(row, maxRegressionMicros));
  }

  private int searchBound(int row, long marginMicros) {
    ColumnVector keys = partitions.getBatch().getColumn(keyIndex);
    if (keys.isNull(row)) {
      return isEnd ? partitions.getPeerEnd(row) : partitions.getPeerStart(row);
    }
    IntUnaryOperator comparison = createComparison(keys, row, marginMicros);
    int low = partitions.getPartitionStart(row);
    int high = partitions.getPartitionEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          keys.isNull(middle)
              ? (key.nullsFirst() ? -1 : 1)
              : comparison.applyAsInt(middle) * (key.isAscending() ? 1 : -1);
      if (order < 0 || (order == 0 && isEnd)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns a function that compares a row's key with the shifted key of {@code row}. */
  private IntUnaryOperator createComparison(ColumnVector keys, int row, long marginMicros) {
    DataType type = keys.getType();
    if (offset.value() instanceof ScalarValue.DoubleValue(double distance)) {
      double value = keys.getDouble(row);
      double shifted = subtracts ? value - distance : value + distance;
      // As in PostgreSQL, an infinite offset from the opposite infinity excludes no number.
      double target =
          Double.isNaN(shifted) && !Double.isNaN(value)
              ? (isEnd == key.isAscending() ? distance : -distance)
              : shifted;
      return other -> ValueOrder.compareDoubles(keys.getDouble(other), target);
    }
    if (type.isNumber()
        && offset.value() instanceof ScalarValue.LongValue(long distance)
        && type.getPhysicalType() != PhysicalType.INT128
        && !type.isUnconstrainedNumeric()
        && type.scale() == offset.type().scale()) {
      long value = keys.getLong(row);
      long target = subtracts ? value - distance : value + distance;
      boolean hasOverflowed = subtracts ? target > value : target < value;
      return hasOverflowed
          ? _ -> subtracts ? 1 : -1
          : other -> Long.compare(keys.getLong(other), target);
    }
    if (type.isNumber() || type.equals(DataType.INTERVAL) || type.equals(DataType.TIME)) {
      BigDecimal distance = toMagnitude(offset.type(), offset.value());
      BigDecimal target =
          toMagnitude(type, ScalarValue.readRow(keys, row))
              .add(subtracts ? distance.negate() : distance);
      return other -> toMagnitude(type, ScalarValue.readRow(keys, other)).compareTo(target);
    }
    ScalarValue.Int128Value interval = (ScalarValue.Int128Value) offset.value();
    long target =
        DateTimeArithmetic.shiftTimestamp(
            readTimestamp(keys, row), interval.high(), interval.low(), subtracts, zone);
    return other ->
        Long.compare(readTimestamp(keys, other), LongMath.saturatedAdd(target, marginMicros));
  }

  private static long readTimestamp(ColumnVector keys, int row) {
    return keys instanceof IntVector ? Dates.toTimestamp(keys.getInt(row), 0) : keys.getLong(row);
  }

  private static BigDecimal toMagnitude(DataType type, ScalarValue value) {
    if (type.equals(DataType.INTERVAL)
        && value instanceof ScalarValue.Int128Value(long high, long micros)) {
      return BigDecimal.valueOf(Intervals.getNormalizedDays(high, micros))
          .multiply(BigDecimal.valueOf(MICROS_PER_DAY))
          .add(BigDecimal.valueOf(Intervals.getNormalizedMicros(micros)));
    }
    return value.toBigDecimal(type);
  }
}

package io.crossdock.sql.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The timestamps of a {@link Flow} that follow the watermark, given an allowed lateness. No further
 * change has such a column further behind the watermark than its delay, or NULL in it.
 */
record TimeDelays(Map<Column, Long> microsByColumn) {
  static final TimeDelays NONE = new TimeDelays(Map.of());

  /** Longer intervals bound nothing in practice, and their sums could overflow. */
  private static final long MAX_OFFSET_MICROS = TimeUnit.DAYS.toMicros(36_500);

  /** A span of days in a time zone differs by at most this much from as many times 24 hours. */
  private static final long MAX_ZONE_SHIFT_MICROS = TimeUnit.HOURS.toMicros(2);

  private static final Map<String, TimeUnit> TRUNCATION_UNITS =
      Map.of(
          "second",
          TimeUnit.SECONDS,
          "minute",
          TimeUnit.MINUTES,
          "hour",
          TimeUnit.HOURS,
          "day",
          TimeUnit.DAYS);

  /** An expression that exceeds {@code time} by {@code minMicros} to {@code maxMicros}. */
  private record Offset(Column time, long minMicros, long maxMicros) {}

  long getMicros(Column column) {
    return requireNonNull(microsByColumn.get(column));
  }

  /** Returns those of {@code columns} that have a delay. */
  List<Column> listTimes(List<Column> columns) {
    return columns.stream().filter(microsByColumn::containsKey).toList();
  }

  TimeDelays selectColumns(List<Column> columns) {
    return new TimeDelays(Maps.toMap(listTimes(columns), this::getMicros));
  }

  /** Returns the delays of the union with other rows of the same columns. */
  TimeDelays mergeUnion(TimeDelays other) {
    return new TimeDelays(
        Maps.toMap(
            other.listTimes(List.copyOf(microsByColumn.keySet())),
            column -> Math.max(getMicros(column), other.getMicros(column))));
  }

  /** Returns the delays after a stateless node. */
  TimeDelays applyNode(PlanNode node) {
    Map<Column, Long> delays = new HashMap<>(microsByColumn);
    if (node instanceof PlanNode.TimeWindow window
        && microsByColumn.containsKey(window.timeColumn())) {
      delays.put(window.startColumn(), getMicros(window.timeColumn()) + window.sizeMicros());
      delays.put(window.endColumn(), getMicros(window.timeColumn()));
    } else if (node instanceof PlanNode.Expand expand) {
      for (int i = 0; i < expand.outputs().size(); i++) {
        int index = i;
        // Only a column that every grouping set has is never NULL.
        if (expand.projections().getFirst().get(index) instanceof Column time
            && microsByColumn.containsKey(time)
            && expand.projections().stream().allMatch(values -> values.get(index).equals(time))) {
          delays.put(expand.outputs().get(index), getMicros(time));
        }
      }
    } else if (node instanceof PlanNode.Project project) {
      for (PlanNode.Assignment assignment : project.assignments()) {
        Offset offset = findOffset(assignment.expression());
        if (offset != null && microsByColumn.containsKey(offset.time())) {
          delays.put(assignment.column(), getMicros(offset.time()) - offset.minMicros());
        }
      }
    }
    return new TimeDelays(delays).selectColumns(node.getOutputColumns());
  }

  /** Returns the most by which {@code first} exceeds {@code second} in a match of {@code join}. */
  static OptionalLong findMaxDifference(PlanNode.Join join, Column first, Column second) {
    return Plans.getConjuncts(join).stream()
        .flatMap(conjunct ->
            Expressions.removeTruthTest(conjunct) instanceof Expression.Comparison comparison
                ? Stream.of(
                    comparison,
                    new Expression.Comparison(
                        comparison.operator().swapOperands(),
                        comparison.right(),
                        comparison.left()))
                : Stream.empty())
        .filter(comparison -> !comparison.operator().matchesOrder(1))
        .flatMapToLong(comparison -> {
          Offset lesser = findOffset(comparison.left());
          Offset greater = findOffset(comparison.right());
          return lesser != null
                  && greater != null
                  && lesser.time().equals(first)
                  && greater.time().equals(second)
              ? LongStream.of(greater.maxMicros() - lesser.minMicros())
              : LongStream.empty();
        })
        .min();
  }

  private static @Nullable Offset findOffset(Expression expression) {
    if (expression instanceof Column column) {
      return new Offset(column, 0, 0);
    }
    if (!(expression
            instanceof Expression.Call(String name, List<Expression> arguments, DataType type))
        || arguments.size() != 2) {
      return null;
    }
    long zoneMicros = type.equals(DataType.TIMESTAMPTZ) ? MAX_ZONE_SHIFT_MICROS : 0;
    if (name.equals("date_trunc")
        && arguments.getFirst() instanceof Expression.Literal literal
        && arguments.getLast() instanceof Column time) {
      TimeUnit unit = TRUNCATION_UNITS.get(literal.value().toString());
      return unit == null
          ? null
          : new Offset(time, -unit.toMicros(1) - (unit == TimeUnit.DAYS ? zoneMicros : 0), 0);
    }
    if ((name.equals("+") || name.equals("-"))
        && arguments.getFirst() instanceof Column time
        && arguments.getLast()
            instanceof Expression.Literal(DataType literalType, ScalarValue.Int128Value interval)
        && literalType.equals(DataType.INTERVAL)
        && Intervals.getMonths(interval.high()) == 0) {
      long dayMicros = TimeUnit.DAYS.toMicros(Intervals.getDays(interval.high()));
      long micros = (dayMicros + interval.low()) * (name.equals("+") ? 1 : -1);
      long marginMicros = dayMicros == 0 ? 0 : zoneMicros;
      return Math.abs((double) dayMicros) + Math.abs((double) interval.low()) > MAX_OFFSET_MICROS
          ? null
          : new Offset(time, micros - marginMicros, micros + marginMicros);
    }
    return null;
  }
}

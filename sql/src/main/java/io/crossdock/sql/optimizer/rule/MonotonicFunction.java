package io.crossdock.sql.optimizer.rule;

import static io.crossdock.vector.Intervals.MICROS_PER_DAY;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.Expression.Cast;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.DateTimeUnit;
import io.crossdock.vector.text.TimeZones;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A cast or call that has one variable argument, is NULL only if that is NULL, and does not
 * decrease as it grows, with two local exceptions.
 *
 * @param isDescending whether all this holds for its negation instead, as in {@code now() - t}
 * @param zone the function can decrease near a change of this zone's offset
 * @param isCalendarShift whether it can decrease anywhere: one month after 30 January 23:00 is
 *     later than one month after 31 January 01:00
 */
record MonotonicFunction(
    Expression operand, boolean isDescending, ZoneId zone, boolean isCalendarShift) {
  /** A zone has skipped or repeated at most one day. */
  private static final long TRANSITION_MARGIN_MICROS = 2 * MICROS_PER_DAY;

  private static final long CALENDAR_MARGIN_MICROS = 7 * MICROS_PER_DAY;
  private static final Set<TypeKind> TIME_KINDS =
      EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
  private static final Set<DateTimeUnit> ASCENDING_FIELDS =
      EnumSet.of(
          DateTimeUnit.EPOCH,
          DateTimeUnit.YEAR,
          DateTimeUnit.ISOYEAR,
          DateTimeUnit.DECADE,
          DateTimeUnit.CENTURY);

  /** Returns null for other expressions. Throws 22023 for an invalid time zone argument. */
  static @Nullable MonotonicFunction findFunction(
      Expression expression, EvaluationContext context) {
    List<Expression> variables =
        expression.getChildren().stream().filter(child -> !(child instanceof Literal)).toList();
    if (variables.size() != 1
        || expression.getChildren().stream()
            .anyMatch(child -> child instanceof Literal literal && literal.value().isNull())) {
      return null;
    }
    Expression operand = variables.getFirst();
    if (!TIME_KINDS.contains(operand.type().kind())) {
      return isAscendingInNumber(expression, operand.type())
          ? new MonotonicFunction(operand, false, ZoneOffset.UTC, false)
          : null;
    }
    if (expression instanceof Call call
        && call.name().equals("-")
        && !TIME_KINDS.contains(call.type().kind())) {
      return new MonotonicFunction(
          operand, call.arguments().getLast().equals(operand), ZoneOffset.UTC, false);
    }
    if (!isAscendingInTime(expression, operand)) {
      return null;
    }
    if (operand.type().kind() == TypeKind.DATE) {
      return new MonotonicFunction(operand, false, ZoneOffset.UTC, false);
    }
    ZoneId zone = findZone(expression, operand, context);
    return new MonotonicFunction(operand, false, zone, hasCalendarShift(expression, zone));
  }

  /**
   * Returns the distance from {@code operandValue} beyond which a smaller operand never has a
   * greater result, nor a greater operand a smaller one.
   */
  long computeMargin(long operandValue) {
    if (isCalendarShift) {
      return CALENDAR_MARGIN_MICROS;
    }
    // The operand can be a local time, which differs from its instant by less than a day.
    long radius = TRANSITION_MARGIN_MICROS + MICROS_PER_DAY;
    Instant time = Instant.EPOCH.plus(operandValue, ChronoUnit.MICROS);
    ZoneOffsetTransition next =
        zone.getRules().nextTransition(time.minus(radius, ChronoUnit.MICROS));
    return next == null || next.getInstant().isAfter(time.plus(radius, ChronoUnit.MICROS))
        ? 0
        : TRANSITION_MARGIN_MICROS;
  }

  private static boolean isAscendingInNumber(Expression expression, DataType type) {
    return switch (expression) {
      case Cast cast -> type.isInteger() && cast.type().isFloatingPoint();
      case Call call ->
          switch (call.name()) {
            case "to_timestamp", "floor", "ceil", "ceiling", "round", "trunc" ->
                type.kind() == TypeKind.DOUBLE && call.arguments().size() == 1;
            case "/" ->
                type.isInteger()
                    && call.arguments().getLast()
                        instanceof Literal(_, ScalarValue.LongValue(long divisor))
                    && divisor > 0;
            default -> false;
          };
      default -> false;
    };
  }

  private static boolean isAscendingInTime(Expression expression, Expression operand) {
    if (!(expression instanceof Call(String name, List<Expression> arguments, _))) {
      return expression instanceof Cast && TIME_KINDS.contains(expression.type().kind());
    }
    return switch (name) {
      case "date", "date_trunc", "timezone", "+", "-" -> true;
      case "date_bin" -> arguments.get(1).equals(operand);
      case "extract", "date_part" ->
          ASCENDING_FIELDS.contains(DateTimeUnit.findUnit(getText(arguments.getFirst())));
      default -> false;
    };
  }

  private static ZoneId findZone(
      Expression expression, Expression operand, EvaluationContext context) {
    if (expression instanceof Call(String name, List<Expression> arguments, _)) {
      if (name.equals("timezone")) {
        return arguments.getFirst().type().kind() == TypeKind.INTERVAL
            ? ZoneOffset.UTC
            : TimeZones.parseZoneArgument(getText(arguments.getFirst()));
      } else if (name.equals("date_trunc") && arguments.size() == 3) {
        return TimeZones.parseZoneArgument(getText(arguments.getLast()));
      }
    }
    return operand.type().kind() == TypeKind.TIMESTAMPTZ
            || expression.type().kind() == TypeKind.TIMESTAMPTZ
        ? TimeZones.parseZone(context.timeZone())
        : ZoneOffset.UTC;
  }

  /**
   * Days are added in local time, so the result can be near a transition that the operand is not.
   */
  private static boolean hasCalendarShift(Expression expression, ZoneId zone) {
    return expression instanceof Call(String name, List<Expression> arguments, _)
        && (name.equals("+") || name.equals("-"))
        && arguments.stream()
            .anyMatch(argument ->
                argument instanceof Literal(_, ScalarValue.Int128Value(long high, _))
                    && (Intervals.getMonths(high) != 0
                        || (Intervals.getDays(high) != 0 && !zone.getRules().isFixedOffset())));
  }

  private static String getText(Expression literal) {
    return ((Literal) literal).value().toString();
  }
}

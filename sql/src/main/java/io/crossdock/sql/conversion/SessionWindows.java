package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.WindowCall.BoundKind;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.List;

/**
 * Computes the bounds of {@code SESSION} with window functions. A row starts a session if the
 * previous row of its partition is at least the gap earlier, and a session ends one gap after its
 * last row.
 */
final class SessionWindows {
  private final QueryContext context;
  private final PlanBuilder builder;
  private final List<Column> keys;
  private final Column time;
  private final Expression gap;

  private SessionWindows(
      QueryContext context,
      PlanBuilder builder,
      List<Expression> keys,
      Expression time,
      Expression gap) {
    this.context = context;
    this.builder = builder;
    this.keys = keys.stream().map(builder::computeColumn).distinct().toList();
    this.time = builder.computeColumn(time);
    this.gap = gap;
  }

  /**
   * Adds the start and the end of each row's session to {@code builder}, and returns them. {@code
   * time} is never NULL.
   */
  static List<Column> addBounds(
      QueryContext context,
      PlanBuilder builder,
      List<Expression> keys,
      Expression time,
      long gapMicros) {
    Expression gap =
        new Expression.Literal(DataType.INTERVAL, new ScalarValue.Int128Value(0, gapMicros));
    return new SessionWindows(context, builder, keys, time, gap).addWindowCalls();
  }

  private List<Column> addWindowCalls() {
    Column previous = addCall("lag", time, BoundKind.UNBOUNDED_PRECEDING, BoundKind.CURRENT_ROW);
    Column next = addCall("lead", time, BoundKind.UNBOUNDED_PRECEDING, BoundKind.CURRENT_ROW);
    Column start = selectAtGap(previous, time, time);
    Column end = selectAtGap(time, next, addGap(time));
    return List.of(
        addCall("last_value", start, BoundKind.UNBOUNDED_PRECEDING, BoundKind.CURRENT_ROW),
        addCall("first_value", end, BoundKind.CURRENT_ROW, BoundKind.UNBOUNDED_FOLLOWING));
  }

  /**
   * Returns NULL if {@code earlier} and {@code later} are in one session, and otherwise {@code
   * value}.
   */
  private Column selectAtGap(Column earlier, Column later, Expression value) {
    Expression isSameSession =
        new Expression.Comparison(ComparisonOperator.LESS, later, addGap(earlier));
    return builder.computeColumn(
        new Expression.Case(
            List.of(new Expression.When(isSameSession, Expression.Literal.ofNull(time.type()))),
            value));
  }

  private Expression addGap(Column value) {
    return context.coercions.createCall("+", List.of(value, gap));
  }

  private Column addCall(String name, Column argument, BoundKind start, BoundKind end) {
    Column output = context.createColumn(WindowCall.SESSION_OUTPUT_NAME, time.type());
    WindowCall.Frame frame =
        new WindowCall.Frame(
            WindowCall.FrameMode.RANGE,
            new WindowCall.Bound(start, null),
            new WindowCall.Bound(end, null),
            WindowCall.Exclusion.NO_OTHERS);
    builder.addWindowCall(
        keys,
        List.of(SortKey.ofAscending(time)),
        new WindowCall(output, name, List.of(argument), null, true, frame));
    return output;
  }
}

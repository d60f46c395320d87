package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;

/**
 * One row for each group and value of a percentile's input.
 *
 * @param order the value, and any further key that distinguishes the rows of a group
 * @param count the input rows with that value that pass the filter; 0 for NULL
 */
record ValueCounts(PlanNode node, List<SortKey> order, Column count) {
  private static final int MAX_DOUBLE_DIGITS = 15;

  static boolean isSupported(Column value) {
    return value.hasExactEquality() || value.type().equals(DataType.DOUBLE);
  }

  static ValueCounts countValues(
      PlanNode rows, List<Column> groupKeys, PercentileRewriter.Input input, IdAllocator ids) {
    Column value = input.order().column();
    boolean isAscending = input.order().isAscending();
    List<SortKey> order = new ArrayList<>(List.of(new SortKey(value, isAscending, false)));
    List<Column> keys = new ArrayList<>(groupKeys);
    List<PlanNode.Assignment> conversions = new ArrayList<>();
    Column counted = value;
    PlanNode keyedRows = rows;
    if (rows instanceof PlanNode.Project project
        && !groupKeys.contains(value)
        && Plans.getDefinitions(project).get(value) instanceof Expression.Cast cast
        && cast.type().equals(DataType.DOUBLE)
        && fitsDouble(cast.operand().type())) {
      // Integers index an array, which is several times faster than hashing their conversions.
      counted = ids.createColumn("value", cast.operand().type());
      keyedRows =
          new PlanNode.Project(
              project.input(),
              Plans.concatenate(
                  project.assignments(),
                  List.of(new PlanNode.Assignment(counted, cast.operand()))));
      conversions.add(new PlanNode.Assignment(value, new Expression.Cast(counted, value.type())));
    } else if (!value.hasExactEquality()) {
      // The text keeps -0 apart from 0, and before it.
      Column zeroText = ids.createColumn("zero", DataType.TEXT);
      Expression isZero =
          new Expression.Comparison(
              ComparisonOperator.EQUAL,
              value,
              new Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(0)));
      keyedRows =
          LogicalNodes.appendColumn(
              rows,
              zeroText,
              Expressions.selectIf(isZero, new Expression.Cast(value, DataType.TEXT)));
      keys.add(zeroText);
      order.add(new SortKey(zeroText, isAscending, false));
    }
    keys.add(counted);
    Column count = ids.createColumn("value_count", DataType.BIGINT);
    AggregateCall call =
        new AggregateCall(
            count, "count", List.of(counted), false, input.filter(), List.of(), List.of());
    return new ValueCounts(
        LogicalNodes.appendColumns(
            LogicalNodes.createAggregate(keyedRows, keys, List.of(call)), conversions),
        order,
        count);
  }

  /** Returns true if distinct numbers of {@code type} are converted to distinct doubles. */
  static boolean fitsDouble(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> true;
      case NUMERIC -> !type.isUnconstrainedNumeric() && type.precision() <= MAX_DOUBLE_DIGITS;
      default -> false;
    };
  }
}

package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.ElementOrder;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Rows that are computed during planning and become constants of the plan. Their size is limited.
 */
final class EvaluatedRows {
  private static final int MAX_VALUE_COUNT = 1_000_000;
  private static final int MAX_TEXT_BYTES = 32 << 20;

  /** Has the type and the declared modifier of each column. */
  private final List<? extends Expression> declarations;

  private final String feature;
  private final List<List<ScalarValue>> rows = new ArrayList<>();
  private final List<Integer> iterationEnds = new ArrayList<>();
  private long valueCount;
  private long textBytes;

  /** {@code feature} names the construct that needs the rows, for an error message. */
  EvaluatedRows(List<? extends Expression> declarations, String feature) {
    this.declarations = declarations;
    this.feature = feature;
  }

  /** Returns the values of {@code outputs} for each row of {@code input}. */
  static EvaluatedRows evaluatePlan(
      QueryContext context, PlanNode input, List<? extends Expression> outputs, String feature) {
    EvaluatedRows result = new EvaluatedRows(outputs, feature);
    runPlan(context, input, outputs, feature, result::addRow);
    return result;
  }

  static void runPlan(
      QueryContext context,
      PlanNode input,
      List<? extends Expression> outputs,
      String feature,
      Consumer<List<ScalarValue>> rowConsumer) {
    PlanNode plan = context.projectValues(input, outputs);
    if (!OuterColumns.findOuterColumns(plan).isEmpty()) {
      throw QueryException.createUnsupported("columns of an enclosing query in " + feature);
    }
    if (context.evaluatesRows) {
      context.resolver.evaluatePlan(
          context.withQueries.redactEvaluatedPlan(
              context.withQueries.evaluateReferences(context, plan)),
          context.ids,
          feature,
          rowConsumer);
    }
  }

  void addRow(List<ScalarValue> row) {
    row.forEach(this::countValue);
    if (valueCount > MAX_VALUE_COUNT || textBytes > MAX_TEXT_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of %s exceed %d values or %d bytes of text"
              .formatted(feature, MAX_VALUE_COUNT, MAX_TEXT_BYTES));
    }
    rows.add(row);
  }

  List<List<ScalarValue>> getRows() {
    return rows;
  }

  ConvertedPlan createPlan(QueryContext context) {
    List<Column> columns =
        declarations.stream()
            .map(value ->
                context.coercions.modifiers.copyModifier(
                    value, context.createColumn("value", value.type())))
            .toList();
    return new ConvertedPlan(new PlanNode.Values(columns, List.copyOf(rows)), columns);
  }

  void finishIteration() {
    iterationEnds.add(rows.size());
  }

  /** Like {@link #createPlan}, with a further column for the iteration that added each row. */
  ConvertedPlan createIterationPlan(QueryContext context) {
    List<Column> fields = createPlan(context).fields();
    List<Column> columns = new ArrayList<>(fields);
    columns.add(context.createColumn(ElementOrder.ITERATION_COLUMN_NAME, DataType.INTEGER));
    List<List<ScalarValue>> numberedRows = new ArrayList<>(rows.size());
    for (int i = 0; i < iterationEnds.size(); i++) {
      ScalarValue iteration = new ScalarValue.LongValue(i);
      for (List<ScalarValue> row : rows.subList(numberedRows.size(), iterationEnds.get(i))) {
        numberedRows.add(Stream.concat(row.stream(), Stream.of(iteration)).toList());
      }
    }
    return new ConvertedPlan(new PlanNode.Values(columns, numberedRows), fields);
  }

  private void countValue(ScalarValue value) {
    valueCount++;
    if (value instanceof ScalarValue.BytesValue(byte[] bytes)) {
      textBytes += bytes.length;
    } else if (value instanceof ScalarValue.ListValue(List<ScalarValue> values)) {
      values.forEach(this::countValue);
    }
  }
}

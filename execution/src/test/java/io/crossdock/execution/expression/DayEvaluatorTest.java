package io.crossdock.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.DateTimeUnit;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DayEvaluatorTest {
  private static List<Expression> listExpressions(Column column) {
    List<Expression> expressions =
        new ArrayList<>(List.of(new Expression.Cast(column, DataType.TEXT)));
    for (String unit :
        List.of(
            "day", "week", "month", "quarter", "year", "century", "dow", "doy", "isoyear", "epoch",
            "julian")) {
      List<Expression> arguments = List.of(Expression.Literal.ofText(unit), column);
      expressions.add(FunctionRegistry.createCall("extract", arguments));
      expressions.add(
          FunctionRegistry.createCall(
              DateTimeUnit.findUnit(unit).compareTo(DateTimeUnit.MILLENNIUM) <= 0
                  ? "date_trunc"
                  : "date_part",
              arguments));
    }
    for (String template :
        List.of("", "YYYY-MM", "FMDay, DDth Mon IYYY IW Q J", "DD HH24", "YYYY TZ")) {
      expressions.add(
          FunctionRegistry.createCall(
              "to_char", List.of(column, Expression.Literal.ofText(template))));
    }
    return expressions;
  }

  @ParameterizedTest
  @CsvSource({
    "DATE, UTC",
    "DATE, America/Sao_Paulo",
    "TIMESTAMP, UTC",
    "TIMESTAMPTZ, UTC",
    "TIMESTAMPTZ, Asia/Tokyo"
  })
  void returnsTheResultsOfSingleRows(TypeKind kind, String zone) {
    Column column = new Column(7, "value", DataType.of(kind));
    ExpressionCompiler compiler =
        new ExpressionCompiler(List.of(column), new EvaluationContext(0, 0, zone, "test"));
    long unit = kind == TypeKind.DATE ? 1 : Dates.MICROS_PER_DAY;
    Random random = new Random(1);
    for (Expression expression : listExpressions(column)) {
      Evaluator evaluator = compiler.compile(expression);
      for (long firstDay : new long[] {-100, -100, -90, 20_000, -720_000, 2_000_000}) {
        FlatVector values = FlatVector.create(column.type());
        random
            .longs(500, firstDay * unit, (firstDay + 200) * unit)
            .forEach(value -> ValueText.appendInteger(value, values));
        values.appendNulls(random.nextInt(2));
        RowBatch batch = RowBatch.of(values.getSize(), values);
        ColumnVector results = evaluator.evaluate(batch);
        for (int row = 0; row < batch.rowCount(); row += 20) {
          assertThat(ScalarValue.readRow(results, row))
              .as("%s of %s", expression, ScalarValue.readRow(values, row))
              .isEqualTo(
                  ScalarValue.readRow(
                      compiler.compile(expression).evaluate(batch, new int[] {row}, 1), 0));
        }
      }
    }
  }
}

package io.crossdock.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommonSubexpressionsTest {
  private static final Column NUMBER = new Column(0, "number", DataType.BIGINT);
  private static final Expression ZERO = Expression.Literal.ofLong(DataType.BIGINT, 0);
  private static final Expression QUOTIENT =
      FunctionRegistry.createCall(
          "/", List.of(Expression.Literal.ofLong(DataType.BIGINT, 12), NUMBER));
  private static final Expression GUARDED_QUOTIENT =
      new Expression.Case(
          List.of(
              new Expression.When(
                  new Expression.Comparison(ComparisonOperator.GREATER, NUMBER, ZERO), QUOTIENT)),
          ZERO);

  @Test
  void computesARepeatedCallOnceAndOnlyForTheSelectedRows() {
    Expression sum = FunctionRegistry.createCall("+", List.of(QUOTIENT, NUMBER));
    List<Expression> expressions = List.of(GUARDED_QUOTIENT, sum, sum, NUMBER);
    assertThat(CommonSubexpressions.extractCalls(expressions).shared()).hasSize(2);
    LongVector numbers = new LongVector(DataType.BIGINT);
    LongStream.of(3, 0, -4).forEach(numbers::appendLong);
    Projection projection =
        new Projection(
            new ExpressionCompiler(List.of(NUMBER), new TestContext().getEvaluationContext()),
            expressions);
    assertThat(
            TestRows.readRows(
                projection.evaluatePrefix(RowBatch.of(3, numbers), new int[] {0, 2}, 0, 2)))
        .containsExactly(List.of(4L, 7L, 7L, 3L), List.of(0L, -7L, -7L, -4L));
  }

  @Test
  void sharesNeitherGuardedNorVolatileCalls() {
    Expression volatileCall =
        FunctionRegistry.createCall(
            "+", List.of(FunctionRegistry.createCall("random", List.of()), NUMBER));
    assertThat(
            CommonSubexpressions.extractCalls(
                    List.of(GUARDED_QUOTIENT, GUARDED_QUOTIENT, volatileCall, volatileCall))
                .shared())
        .isEmpty();
  }
}

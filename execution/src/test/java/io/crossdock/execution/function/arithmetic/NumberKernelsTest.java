package io.crossdock.execution.function.arithmetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NumberKernelsTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext(0, 0, "UTC", "test");

  private static ScalarValue evaluateCall(String name, Expression... arguments) {
    return ConstantFolder.evaluateConstant(
        FunctionRegistry.createCall(name, List.of(arguments)), CONTEXT);
  }

  @Test
  void dividesIntegersExactly() {
    long[] values = {
      Integer.MIN_VALUE,
      -Integer.MAX_VALUE,
      -46_341,
      -7,
      -1,
      0,
      1,
      2,
      3,
      65_537,
      Integer.MAX_VALUE - 1,
      Integer.MAX_VALUE
    };
    for (long left : values) {
      for (long right : values) {
        Expression[] operands = {
          Literal.ofLong(DataType.INTEGER, left), Literal.ofLong(DataType.INTEGER, right)
        };
        if (right == 0 || left / right > Integer.MAX_VALUE) {
          assertThatThrownBy(() -> evaluateCall("/", operands))
              .hasMessage(right == 0 ? "division by zero" : "integer out of range");
        } else {
          assertThat(evaluateCall("/", operands))
              .isEqualTo(new ScalarValue.LongValue(left / right));
        }
        if (right != 0) {
          assertThat(evaluateCall("%", operands))
              .isEqualTo(new ScalarValue.LongValue(left % right));
        }
      }
    }
  }

  @Test
  void roundsTheShortestDecimalOfADouble() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      double value =
          random.nextBoolean()
              ? random.nextInt(-100_000, 100_000) / 1000.0
              : Math.scalb(random.nextGaussian(), random.nextInt(-40, 60));
      int digitCount = random.nextInt(-2, 20);
      RoundingMode mode = random.nextBoolean() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
      assertThat(
              evaluateCall(
                  mode == RoundingMode.DOWN ? "trunc" : "round",
                  new Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(value)),
                  Literal.ofLong(DataType.BIGINT, digitCount)))
          .as("%s to %d digits, %s", value, digitCount, mode)
          .isEqualTo(
              new ScalarValue.DoubleValue(
                  BigDecimal.valueOf(value).setScale(digitCount, mode).doubleValue()));
    }
  }
}

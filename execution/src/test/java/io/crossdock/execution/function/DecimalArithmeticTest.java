package io.crossdock.execution.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalArithmeticTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext(0, 0, "UTC", "test");

  @ParameterizedTest
  @ValueSource(strings = {"+", "-", "*", "/", "%", "cast"})
  void equalsBigDecimalOrReportsOverflow(String operator) {
    Random random = new Random(operator.hashCode());
    for (int round = 0; round < 30_000; round++) {
      Expression.Literal left = createLiteral(random);
      Expression.Literal right = createLiteral(random);
      BigDecimal first = left.value().toBigDecimal(left.type());
      BigDecimal second = right.value().toBigDecimal(right.type());
      if (second.signum() == 0) {
        continue;
      }
      Expression call =
          operator.equals("cast")
              ? new Expression.Cast(left, right.type())
              : FunctionRegistry.createCall(operator, List.of(left, right));
      int scale = call.type().scale();
      BigDecimal exact =
          switch (operator) {
            case "+" -> first.add(second);
            case "-" -> first.subtract(second);
            case "*" -> first.multiply(second);
            case "/" -> Quotients.divide(first, second);
            case "%" -> first.remainder(second);
            default -> first;
          };
      BigDecimal expected = exact.setScale(scale, RoundingMode.HALF_UP);
      boolean isUnderflow =
          expected.compareTo(exact) != 0
              && (operator.equals("cast")
                  ? call.type().equals(Decimals.UNCONSTRAINED)
                  : exact.precision() - exact.scale() + scale < 10);
      if (isUnderflow) {
        assertThatThrownBy(() -> ConstantFolder.evaluateConstant(call, CONTEXT))
            .hasMessageStartingWith("numeric field underflow");
      } else if (expected.precision() <= call.type().precision()) {
        assertThat(ConstantFolder.evaluateConstant(call, CONTEXT).toBigDecimal(call.type()))
            .as("%s %s %s", first, operator, second)
            .isEqualTo(expected);
      } else {
        assertThat(operator.equals("cast") || call.type().precision() == DataType.MAX_PRECISION)
            .isTrue();
        assertThatThrownBy(() -> ConstantFolder.evaluateConstant(call, CONTEXT))
            .hasMessageStartingWith("numeric field overflow");
      }
    }
  }

  private static Expression.Literal createLiteral(Random random) {
    int precision = random.nextInt(1, 39);
    DataType type =
        DataType.ofNumeric(precision, random.nextInt(1 + random.nextInt(precision + 1)));
    BigInteger limit = BigInteger.TEN.pow(precision);
    BigInteger unscaled =
        switch (random.nextInt(8)) {
          case 0 -> limit.subtract(BigInteger.ONE);
          case 1 ->
              BigInteger.ONE
                  .shiftLeft(random.nextInt(62, 66))
                  .subtract(BigInteger.valueOf(random.nextInt(2)))
                  .mod(limit);
          default -> new BigInteger(random.nextInt(1, 128), random).mod(limit);
        };
    return new Expression.Literal(
        type,
        ScalarValue.ofNumeric(
            type,
            new BigDecimal(random.nextBoolean() ? unscaled : unscaled.negate(), type.scale())));
  }
}

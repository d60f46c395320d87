package io.crossdock.execution.function.arithmetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalArithmeticTest {
  private static final EvaluationContext CONTEXT = new EvaluationContext(0, 0, "UTC", "test");

  /** The quotients are the output of PostgreSQL 15. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          1, 3.0, 0.33333333333333333333
          3, 3.0, 1.00000000000000000000
          10, 3.0, 3.3333333333333333
          9999, 7.0, 1428.4285714285714286
          10000, 7.0, 1428.5714285714285714
          70000, 7.0, 10000.0000000000000000
          80000, 7.0, 11428.571428571429
          -2, 3.00, -0.66666666666666666667
          2, -0.003, -666.6666666666666667
          0.0001, 0.0007, 0.14285714285714285714
          0.0008, 0.0007, 1.1428571428571429
          1, 9999.5, 0.00010000500025001250
          1, 30000, 0.000033333333333333333333
          5, 70000000.1, 0.000000071428571326530612
          123456789012345678, 7, 17636684144620811
          9223372036854775807, -11.5, -802032351030850070.2
          99999999999999999999999999.99, 123456789012.345, 810000007290004.5206
          1.000000000000000001, 0.3, 3.333333333333333337
          0.5, 1.23456789012345678901, 0.40500000364500003317
          """)
  void quotientEqualsThatOfPostgres(BigDecimal dividend, BigDecimal divisor, BigDecimal expected) {
    assertThat(Quotients.divide(dividend, divisor)).isEqualTo(expected);
    Expression call =
        FunctionRegistry.createCall("/", List.of(createLiteral(dividend), createLiteral(divisor)));
    assertThat(ConstantFolder.evaluateConstant(call, CONTEXT).toBigDecimal(call.type()))
        .isEqualByComparingTo(expected);
  }

  /**
   * For division, this compares the 128-bit kernel with the general form that the test above
   * checks.
   */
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
      BigDecimal expected =
          operator.equals("cast")
              ? exact.setScale(scale, RoundingMode.HALF_UP)
              : operator.equals("%") ? exact.setScale(scale) : exact;
      boolean isUnconstrained = call.type().isUnconstrainedNumeric();
      if (isUnconstrained
          ? expected.precision() - expected.scale() <= DataType.MAX_PRECISION
          : expected.precision() <= call.type().precision()) {
        assertThat(ConstantFolder.evaluateConstant(call, CONTEXT).toBigDecimal(call.type()))
            .as("%s %s %s", first, operator, second)
            .isEqualTo(expected);
      } else {
        assertThat(
                operator.equals("cast")
                    || isUnconstrained
                    || call.type().precision() == DataType.MAX_PRECISION)
            .isTrue();
        assertThatThrownBy(() -> ConstantFolder.evaluateConstant(call, CONTEXT))
            .hasMessageStartingWith("numeric field overflow");
      }
    }
  }

  private static Expression.Literal createLiteral(BigDecimal value) {
    DataType type = TypeCoercion.getLiteralType(value);
    return new Expression.Literal(type, ScalarValue.ofNumeric(type, value));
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

package io.crossdock.execution.function.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.ScaledDecimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the digits and scale of each fast path with those of its BigDecimal operation. */
class FixedPrecisionMathTest {
  private static final int CASE_COUNT = 20_000;

  /** Values at which the scale of some result changes. */
  private static final List<BigDecimal> BOUNDARIES =
      Stream.of(
              "0",
              "0.5",
              "0.9",
              "0.99",
              "1",
              "1.001",
              "1.1",
              "2",
              "3",
              "10",
              "10000",
              "2.302585092994045",
              "4.60517018598809",
              "22026.465794806718",
              "1.1051709180756477")
          .map(BigDecimal::new)
          .toList();

  @Test
  void arithmeticIsExact() {
    checkPath(2, FixedPrecisionMath::tryAdd, values -> values.get(0).add(values.get(1)));
    checkPath(2, FixedPrecisionMath::trySubtract, values -> values.get(0).subtract(values.get(1)));
    checkPath(2, FixedPrecisionMath::tryMultiply, values -> values.get(0).multiply(values.get(1)));
    checkPath(
        2, FixedPrecisionMath::tryDivide, values -> Quotients.divide(values.get(0), values.get(1)));
  }

  @Test
  void transcendentalFunctionsRoundCorrectly() {
    checkPath(
        1,
        FixedPrecisionMath::trySquareRoot,
        values -> DecimalMath.computeRoundedRoot(values.get(0)));
    checkPath(
        1, FixedPrecisionMath::tryExp, values -> DecimalMath.computeRoundedExp(values.get(0)));
    checkPath(1, FixedPrecisionMath::tryLn, values -> DecimalMath.computeRoundedLn(values.get(0)));
    checkPath(
        1,
        FixedPrecisionMath::tryLog,
        values -> DecimalMath.computeRoundedLog(BigDecimal.TEN, values.get(0)));
    checkPath(
        2,
        FixedPrecisionMath::tryLog,
        values -> DecimalMath.computeRoundedLog(values.get(0), values.get(1)));
    checkPath(
        2,
        FixedPrecisionMath::tryPower,
        values -> DecimalMath.computeRoundedPower(values.get(0), values.get(1)));
  }

  @Test
  void conversionsRoundCorrectly() {
    for (RoundingMode mode :
        List.of(
            RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
      checkPath(
          1,
          (math, arguments, row) -> math.tryRound(arguments[0], row, 2, mode),
          values -> values.get(0).setScale(2, mode));
    }
    for (DataType type : List.of(DataType.NUMERIC, DataType.ofNumeric(30, 4))) {
      checkPath(
          1,
          (math, arguments, row) ->
              math.tryConvertDouble(Decimals.toDouble(arguments[0], row), 15, type),
          values -> {
            BigDecimal value = Casts.convertToDecimal(values.get(0).doubleValue(), DataType.DOUBLE);
            return value.setScale(
                type.isUnconstrainedNumeric() ? Math.max(0, value.scale()) : type.scale(),
                RoundingMode.HALF_UP);
          });
    }
    Random random = new Random(1);
    for (int i = 0; i < CASE_COUNT; i++) {
      BigDecimal value = generateValue(random);
      assertThat(Decimals.toDouble(createVector(value), 0)).isEqualTo(value.doubleValue());
    }
  }

  private static void checkPath(
      int argumentCount, DecimalKernel.FastPath fastPath, DecimalMath.Operation operation) {
    Random random = new Random(argumentCount);
    FixedPrecisionMath math = new FixedPrecisionMath();
    int acceptedCount = 0;
    for (int i = 0; i < CASE_COUNT; i++) {
      List<BigDecimal> values =
          Stream.generate(() -> generateValue(random)).limit(argumentCount).toList();
      if (fastPath.tryCompute(
          math,
          values.stream().map(FixedPrecisionMathTest::createVector).toArray(FlatVector[]::new),
          0)) {
        FlatVector result = FlatVector.create(DataType.NUMERIC);
        math.result.appendTo(result);
        assertThat(Decimals.toBigDecimal(result, 0))
            .as("%s", values)
            .isEqualTo(operation.computeValue(values));
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isGreaterThan(CASE_COUNT / 5);
  }

  private static FlatVector createVector(BigDecimal value) {
    BytesVector vector = new BytesVector(DataType.NUMERIC);
    ScaledDecimals.appendValue(vector, value);
    return vector;
  }

  private static BigDecimal generateValue(Random random) {
    BigDecimal boundary = BOUNDARIES.get(random.nextInt(BOUNDARIES.size()));
    BigDecimal value =
        switch (random.nextInt(6)) {
          case 0 -> boundary.setScale(boundary.scale() + random.nextInt(12));
          case 1 -> boundary.add(BigDecimal.valueOf(random.nextInt(-5, 6), random.nextInt(26)));
          case 2 -> new BigDecimal(new BigInteger(random.nextInt(135), random), random.nextInt(48));
          case 3 ->
              new BigDecimal(
                  new BigInteger(random.nextInt(50, 72), random), random.nextInt(16, 25));
          default ->
              BigDecimal.valueOf(random.nextInt(1 << random.nextInt(1, 30)), random.nextInt(8));
        };
    return random.nextInt(5) == 0 ? value.negate() : value;
  }
}

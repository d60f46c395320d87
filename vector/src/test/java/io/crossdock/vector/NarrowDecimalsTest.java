package io.crossdock.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NarrowDecimalsTest {
  @Test
  void acceptedBatchesHaveTheValuesAndScalesOfBigDecimal() {
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int i = 0; i < 60_000; i++) {
      BigDecimal first = generateNumber(random);
      BigDecimal second = generateNumber(random);
      NarrowDecimals left = new NarrowDecimals();
      NarrowDecimals right = new NarrowDecimals();
      int sign = i % 3 - 1;
      if (left.tryRead(createVector(first), 2)
          && right.tryRead(createVector(second), 2)
          && (sign == 0 ? left.tryMultiply(right) : left.tryAdd(right, sign))) {
        BytesVector result = new BytesVector(DataType.NUMERIC);
        left.writeTo(result);
        assertThat(Decimals.toBigDecimal(result, 1))
            .isEqualTo(
                sign == 0
                    ? first.multiply(second)
                    : first.add(second.multiply(BigDecimal.valueOf(sign))));
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isBetween(20_000, 50_000);
  }

  @Test
  void acceptedQuotientsHaveTheValuesAndScalesOfBigDecimal() {
    SplittableRandom random = new SplittableRandom(1);
    NarrowQuotients quotients = new NarrowQuotients();
    BytesVector result = new BytesVector(DataType.NUMERIC);
    int acceptedCount = 0;
    for (int i = 0; i < 500_000; i++) {
      long[] dividends = {generateOperand(random)};
      long[] divisors = {generateOperand(random)};
      int dividendScale = random.nextInt(14);
      int divisorScale = random.nextInt(14);
      if (quotients.tryDivide(dividends, dividendScale, divisors, divisorScale, 1, result)) {
        assertThat(Decimals.toBigDecimal(result, 0))
            .isEqualTo(
                Quotients.divide(
                    BigDecimal.valueOf(dividends[0], dividendScale),
                    BigDecimal.valueOf(divisors[0], divisorScale)));
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isGreaterThan(300_000);
  }

  /** Prefers the values at which a group, a scale or the rounding changes. */
  private static long generateOperand(SplittableRandom random) {
    long magnitude =
        switch (random.nextInt(3)) {
          case 0 -> random.nextInt(1, 4) * Decimals.getPowerOfTen(random.nextInt(13));
          case 1 -> 1L << random.nextInt(42);
          default -> random.nextLong() >>> random.nextInt(23, 64);
        };
    return (magnitude + random.nextInt(-1, 2)) * (random.nextBoolean() ? 1 : -1);
  }

  private static BigDecimal generateNumber(SplittableRandom random) {
    BigInteger unscaled = BigInteger.valueOf(random.nextLong()).shiftRight(random.nextInt(-1, 64));
    return new BigDecimal(unscaled, random.nextBoolean() ? 2 : random.nextInt(24));
  }

  private static BytesVector createVector(BigDecimal value) {
    BytesVector vector = new BytesVector(DataType.NUMERIC);
    vector.appendNull();
    ScaledDecimals.appendValue(vector, value);
    return vector;
  }
}

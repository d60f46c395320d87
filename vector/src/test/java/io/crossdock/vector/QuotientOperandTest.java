package io.crossdock.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class QuotientOperandTest {
  @Test
  void removesExactlyThePaddingOfAnUnconstrainedValue() {
    Random random = new Random(1);
    int paddedScale = Decimals.UNCONSTRAINED.scale();
    QuotientOperand operand = new QuotientOperand(paddedScale);
    for (int i = 0; i < 100_000; i++) {
      BigInteger magnitude =
          new BigInteger(random.nextInt(68), random)
              .multiply(BigInteger.TEN.pow(random.nextInt(24)));
      if (magnitude.bitLength() > 126) {
        continue;
      }
      BigInteger unscaled = random.nextBoolean() ? magnitude : magnitude.negate();
      BigDecimal value = new BigDecimal(unscaled, paddedScale);
      BigDecimal expected = value.setScale(Quotients.getOperandScale(value));
      operand.load(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
      assertThat(operand.fitsLong()).isEqualTo(expected.unscaledValue().bitLength() < Long.SIZE);
      if (operand.fitsLong()) {
        assertThat(BigDecimal.valueOf(operand.getUnscaled(), operand.getScale()))
            .isEqualTo(expected);
      }
    }
  }
}

package io.crossdock.execution.function.numeric;

import io.crossdock.vector.DoubleDouble;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.stream.Stream;

/** The exponential and the logarithm of a {@link DoubleDouble}, in place. */
final class Exponentials {
  /** Bounds the relative error of {@link #applyExp} and the absolute error of {@link #applyLn}. */
  static final double MAX_ERROR = 1e-25;

  private static final int TABLE_BITS = 10;
  private static final int TABLE_SIZE = 1 << TABLE_BITS;
  private static final MathContext TABLE_PRECISION = new MathContext(45);

  private static final DoubleDouble STEP =
      DoubleDouble.of(new BigDecimal("0.693147180559945309417232121458176568"))
          .divide(TABLE_SIZE, 0);

  /** Entry {@code i} is e to the power {@code i * STEP}. */
  private static final DoubleDouble[] POWERS = computePowers();

  private Exponentials() {}

  private static DoubleDouble[] computePowers() {
    BigDecimal factor =
        Stream.iterate(BigDecimal.TWO, root -> root.sqrt(TABLE_PRECISION))
            .skip(TABLE_BITS)
            .findFirst()
            .orElseThrow();
    return Stream.iterate(BigDecimal.ONE, power -> power.multiply(factor, TABLE_PRECISION))
        .limit(TABLE_SIZE)
        .map(DoubleDouble::of)
        .toArray(DoubleDouble[]::new);
  }

  /** Requires a magnitude of at most 200. */
  static DoubleDouble applyExp(DoubleDouble value) {
    double stepCount = Math.rint(value.getHigh() / STEP.getHigh());
    double product = stepCount * STEP.getHigh();
    value.add(-product, -Math.fma(stepCount, STEP.getHigh(), -product) - stepCount * STEP.getLow());
    // The remainder is below 0.00034, so one double suffices for the Taylor terms after the square.
    double x = value.getHigh();
    double square = x * x;
    double tail =
        square
            * x
            * (1.0 / 6
                + x * (1.0 / 24)
                + square * (1.0 / 120 + x * (1.0 / 720) + square * (1.0 / 5040)));
    int index = (int) stepCount;
    return value
        .add(square / 2, Math.fma(x, x, -square) / 2 + (x + square / 2) * value.getLow() + tail)
        .add(1, 0)
        .multiply(POWERS[index & (TABLE_SIZE - 1)])
        .multiply(Math.scalb(1.0, index >> TABLE_BITS), 0);
  }

  /** Gives NaN unless {@code value} is positive. */
  static DoubleDouble applyLn(DoubleDouble value) {
    double high = value.getHigh();
    double low = value.getLow();
    double estimate = Math.log(high);
    // One step of Newton's method doubles the correct digits.
    return applyExp(value.setSum(-estimate, 0)).multiply(high, low).add(-1, 0).add(estimate, 0);
  }
}

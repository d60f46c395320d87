package io.crossdock.execution.function.numeric;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** The domain and range errors that floating-point and decimal operations share. */
public final class NumericErrors {
  private NumericErrors() {}

  public static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  public static void checkPowerArguments(double base, double exponent) {
    if ((base == 0 && exponent < 0) || (base < 0 && Math.floor(exponent) < exponent)) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          base == 0
              ? "zero raised to a negative power is undefined"
              : "a negative number raised to a non-integer power yields a complex result");
    }
  }

  /** Returns the 22003 error for {@code cause}, which is "overflow" or "underflow". */
  public static QueryException createRangeError(String cause) {
    return new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: " + cause);
  }
}

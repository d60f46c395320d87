package io.crossdock.execution.state;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** Arithmetic on the multiplicities of rows, which fails with 54000 instead of wrapping around. */
final class Weights {
  private Weights() {}

  static long addWeights(long first, long second) {
    try {
      return Math.addExact(first, second);
    } catch (ArithmeticException e) {
      throw createOverflow(e);
    }
  }

  static long multiplyWeights(long first, long second) {
    try {
      return Math.multiplyExact(first, second);
    } catch (ArithmeticException e) {
      throw createOverflow(e);
    }
  }

  private static QueryException createOverflow(ArithmeticException cause) {
    return new QueryException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the joins of the query return one row more than %d times".formatted(Long.MAX_VALUE),
        cause);
  }
}

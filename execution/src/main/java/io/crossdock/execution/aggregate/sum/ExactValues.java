package io.crossdock.execution.aggregate.sum;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.TypeKind;
import java.math.BigInteger;

/** Conversions between exact results and vectors, for the paths that do not fit in 64 bits. */
final class ExactValues {
  private static final BigInteger NUMERIC_LIMIT = BigInteger.TEN.pow(DataType.MAX_PRECISION);

  private ExactValues() {}

  /** Sets an existing row of a BIGINT or NUMERIC(38) vector, or raises SQLSTATE 22003. */
  static void setUnscaled(FlatVector vector, int row, BigInteger value) {
    if (vector instanceof LongVector longs && value.bitLength() < Long.SIZE) {
      longs.getValues()[row] = value.longValue();
    } else if (vector instanceof Int128Vector wide && value.abs().compareTo(NUMERIC_LIMIT) < 0) {
      wide.getHighs()[row] = value.shiftRight(Long.SIZE).longValue();
      wide.getLows()[row] = value.longValue();
    } else {
      throw Decimals.createOverflow(vector.getType());
    }
  }

  /** Appends the result of finite inputs, or raises SQLSTATE 22003 if it is infinite. */
  static void appendFinite(DoubleVector vector, double value) {
    double rounded = vector.getType().kind() == TypeKind.REAL ? (float) value : value;
    if (Double.isInfinite(rounded)) {
      throw Decimals.createOverflow(vector.getType());
    }
    vector.appendDouble(rounded);
  }
}

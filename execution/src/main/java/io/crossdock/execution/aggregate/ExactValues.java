package io.crossdock.execution.aggregate;

import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Conversions between exact results and vectors, for the paths that do not fit in 64 bits. */
final class ExactValues {
  private static final BigInteger NUMERIC_LIMIT = BigInteger.TEN.pow(DataType.MAX_PRECISION);

  private ExactValues() {}

  static BigInteger toBigInteger(long high, long low) {
    return new ScalarValue.Int128Value(high, low).toBigInteger();
  }

  /** Sets an existing row of a BIGINT or NUMERIC(38) vector, or raises SQLSTATE 22003. */
  static void setUnscaled(FlatVector vector, int row, BigInteger value) {
    if (vector instanceof LongVector longs && value.bitLength() < Long.SIZE) {
      longs.getValues()[row] = value.longValue();
    } else if (vector instanceof Int128Vector wide && value.abs().compareTo(NUMERIC_LIMIT) < 0) {
      wide.getHighs()[row] = value.shiftRight(Long.SIZE).longValue();
      wide.getLows()[row] = value.longValue();
    } else {
      throw createOverflow(vector.getType());
    }
  }

  /** Sets an existing row of a NUMERIC(38), REAL or DOUBLE vector to {@code value}, rounded. */
  static void setNumber(FlatVector vector, int row, BigDecimal value) {
    if (vector instanceof DoubleVector doubles) {
      setFinite(doubles, row, value.doubleValue());
    } else {
      setUnscaled(
          vector,
          row,
          value.setScale(vector.getType().scale(), RoundingMode.HALF_UP).unscaledValue());
    }
  }

  /** Sets a row to the result of finite inputs, or raises SQLSTATE 22003 if it is infinite. */
  static void setFinite(DoubleVector vector, int row, double value) {
    double rounded = vector.getType().kind() == TypeKind.REAL ? (float) value : value;
    if (Double.isInfinite(rounded)) {
      throw createOverflow(vector.getType());
    }
    vector.getValues()[row] = rounded;
  }

  static QueryException createOverflow(DataType type) {
    return new QueryException(
        type.kind() == TypeKind.INTERVAL
            ? SqlState.DATETIME_FIELD_OVERFLOW
            : SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "aggregate result is out of range for type " + type);
  }
}

package io.crossdock.execution.function.kernel;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.NumberText;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Builds kernels from functions of one row, and gives kernels access to backing arrays. */
public final class Kernels {
  /** A function of one row that allocates its result, for functions that are not hot. */
  @FunctionalInterface
  public interface RowFunction {
    /** Returns a value that {@link #appendObject} accepts. */
    @Nullable Object apply(Arguments row);
  }

  /** A function of one row whose result has physical type INT or LONG. */
  @FunctionalInterface
  public interface IntegerFunction {
    long apply(Arguments row);
  }

  private Kernels() {}

  public static KernelFactory mapRows(RowFunction function) {
    return site -> {
      Arguments row = new Arguments(site);
      return (arguments, rowCount, result) -> {
        for (int i = 0; i < rowCount; i++) {
          appendObject(function.apply(row.moveTo(arguments, i)), result);
        }
      };
    };
  }

  public static KernelFactory mapToInteger(IntegerFunction function) {
    return site -> {
      Arguments row = new Arguments(site);
      LongVector scratch = new LongVector(DataType.BIGINT);
      return (arguments, rowCount, result) -> {
        long[] output = resetLongs(scratch, rowCount);
        for (int i = 0; i < rowCount; i++) {
          output[i] = function.apply(row.moveTo(arguments, i));
        }
        setIntegers(output, rowCount, result);
      };
    };
  }

  /** Replaces the rows of an INT or LONG vector, and checks the range of an integer type. */
  public static void setIntegers(long[] values, int rowCount, FlatVector result) {
    if (result instanceof LongVector) {
      System.arraycopy(values, 0, resetLongs(result, rowCount), 0, rowCount);
      return;
    }
    int[] output = resetInts(result, rowCount);
    long biasedBits = 0;
    for (int i = 0; i < rowCount; i++) {
      biasedBits |= values[i] - Integer.MIN_VALUE;
    }
    for (int i = 0; i < rowCount; i++) {
      output[i] = (int) values[i];
    }
    checkIntegerRange(result.getType().isInteger() && biasedBits >>> Integer.SIZE != 0, result);
  }

  /** Fails with 22003 if {@code hasOverflowed}, or if a row of a SMALLINT vector is too large. */
  public static void checkIntegerRange(boolean hasOverflowed, FlatVector result) {
    int biasedBits = 0;
    if (result.getType().kind() == TypeKind.SMALLINT) {
      int[] values = getInts(result);
      for (int i = 0, rowCount = result.getSize(); i < rowCount; i++) {
        biasedBits |= values[i] - Short.MIN_VALUE;
      }
    }
    if (hasOverflowed || biasedBits >>> Short.SIZE != 0) {
      throw Decimals.createOverflow(result.getType());
    }
  }

  public static KernelFactory mapToDouble(ToDoubleFunction<Arguments> function) {
    return site -> {
      Arguments row = new Arguments(site);
      return (arguments, rowCount, result) -> {
        double[] output = resetDoubles(result, rowCount);
        for (int i = 0; i < rowCount; i++) {
          output[i] = function.applyAsDouble(row.moveTo(arguments, i));
        }
      };
    };
  }

  public static KernelFactory mapDouble(DoubleUnaryOperator function) {
    return _ ->
        (arguments, rowCount, result) -> {
          double[] input = getDoubles(arguments[0]);
          double[] output = resetDoubles(result, rowCount);
          for (int i = 0; i < rowCount; i++) {
            output[i] = function.applyAsDouble(input[i]);
          }
        };
  }

  public static KernelFactory copyFirstArgument() {
    return _ -> (arguments, rowCount, result) -> result.appendRange(arguments[0], 0, rowCount);
  }

  /** Appends a Java value as the type of {@code result}. A list is an array or a row. */
  public static void appendObject(@Nullable Object value, FlatVector result) {
    switch (value) {
      case null -> result.appendNull();
      case String text -> ((BytesVector) result).appendString(text);
      case byte[] bytes -> ((BytesVector) result).appendBytes(bytes);
      case Boolean flag -> ((BooleanVector) result).appendBoolean(flag);
      case Double number -> ((DoubleVector) result).appendDouble(number);
      case BigDecimal number -> Decimals.appendBigDecimal(result, number);
      case Number number -> appendInteger(number.longValue(), result);
      case ScalarValue scalar -> scalar.appendTo(result);
      case Interval interval -> interval.appendTo(result);
      case List<?> elements -> {
        ArrayVector arrays = (ArrayVector) result;
        int start = arrays.getElements().getSize();
        elements.forEach(element -> appendObject(element, arrays.getElements()));
        arrays.appendView(start, elements.size());
      }
      default -> throw new IllegalArgumentException("unsupported result " + value.getClass());
    }
  }

  /** Appends to a vector of physical type INT or LONG, and checks the range of an integer type. */
  public static void appendInteger(long value, FlatVector result) {
    if (result.getType().isInteger() && !NumberText.fitsInteger(value, result.getType())) {
      throw Decimals.createOverflow(result.getType());
    }
    ValueText.appendInteger(value, result);
  }

  public static int[] getInts(FlatVector vector) {
    return ((IntVector) vector).getValues();
  }

  public static long[] getLongs(FlatVector vector) {
    return ((LongVector) vector).getValues();
  }

  public static double[] getDoubles(FlatVector vector) {
    return ((DoubleVector) vector).getValues();
  }

  public static boolean[] resetBooleans(FlatVector result, int rowCount) {
    result.reset(rowCount);
    return ((BooleanVector) result).getValues();
  }

  public static int[] resetInts(FlatVector result, int rowCount) {
    result.reset(rowCount);
    return getInts(result);
  }

  public static long[] resetLongs(FlatVector result, int rowCount) {
    result.reset(rowCount);
    return getLongs(result);
  }

  public static double[] resetDoubles(FlatVector result, int rowCount) {
    result.reset(rowCount);
    return getDoubles(result);
  }

  public static QueryException createDivisionByZero() {
    return new QueryException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static QueryException createInvalidArgument(String message) {
    return new QueryException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}

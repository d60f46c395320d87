package io.crossdock.execution.function.cast;

import static io.crossdock.execution.function.kernel.Kernels.getDoubles;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.resetDoubles;
import static io.crossdock.execution.function.kernel.Kernels.resetInts;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;

import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Conversions between number types that test the range once per batch, so that loops vectorize. */
final class NumberCasts {
  private NumberCasts() {}

  static void convertInteger(FlatVector[] arguments, int rowCount, FlatVector result) {
    if (arguments[0] instanceof IntVector ints) {
      System.arraycopy(ints.getValues(), 0, resetInts(result, rowCount), 0, rowCount);
      Kernels.checkIntegerRange(false, result);
    } else {
      Kernels.setIntegers(getLongs(arguments[0]), rowCount, result);
    }
  }

  static void convertBoolean(FlatVector[] arguments, int rowCount, FlatVector result) {
    boolean[] input = ((BooleanVector) arguments[0]).getValues();
    int[] output = resetInts(result, rowCount);
    for (int i = 0; i < rowCount; i++) {
      output[i] = input[i] ? 1 : 0;
    }
  }

  static Kernel createRoundingKernel() {
    LongVector scratch = new LongVector(DataType.BIGINT);
    return (arguments, rowCount, result) -> {
      double[] input = getDoubles(arguments[0]);
      long[] rounded = resetLongs(scratch, rowCount);
      for (int i = 0; i < rowCount; i++) {
        if (!(input[i] >= -0x1p63 && input[i] < 0x1p63)) {
          throw Decimals.createOverflow(result.getType());
        }
        rounded[i] = (long) Math.rint(input[i]);
      }
      Kernels.setIntegers(rounded, rowCount, result);
    };
  }

  static void convertToDouble(FlatVector[] arguments, int rowCount, FlatVector result) {
    double[] output = resetDoubles(result, rowCount);
    int scale = arguments[0].getType().scale();
    long[] values = findLongs(arguments[0], rowCount);
    if (arguments[0] instanceof IntVector ints) {
      int[] input = ints.getValues();
      for (int i = 0; i < rowCount; i++) {
        output[i] = input[i];
      }
    } else if (values != null
        && scale <= DataType.MAX_LONG_PRECISION
        && (scale == 0 || Decimals.computeMagnitudeBound(values, rowCount) < 0x1p53)) {
      // Either the conversion or the division rounds, but not both.
      double divisor = (double) Decimals.getPowerOfTen(scale);
      for (int i = 0; i < rowCount; i++) {
        output[i] = (double) values[i] / divisor;
      }
    } else {
      for (int i = 0; i < rowCount; i++) {
        output[i] = Decimals.toDouble(arguments[0], i);
      }
    }
  }

  /** Returns the unscaled values, or null unless they are stored as, or fit, 64-bit words. */
  static long @Nullable [] findLongs(FlatVector input, int rowCount) {
    return switch (input) {
      case LongVector longs -> longs.getValues();
      case Int128Vector wide when wide.fitsLongs(rowCount) -> wide.getLows();
      default -> null;
    };
  }

  /**
   * Rescales to a type of fixed scale. Returns false, and leaves {@code result} empty, if an input
   * has more than 18 digits or a result may be out of range.
   */
  static boolean tryRescale(FlatVector input, int rowCount, FlatVector result) {
    DataType type = result.getType();
    long[] values = findLongs(input, rowCount);
    int shift = type.scale() - input.getType().scale();
    if (values == null
        || result instanceof BytesVector
        || Math.abs(shift) > DataType.MAX_LONG_PRECISION) {
      return false;
    }
    long factor = Decimals.getPowerOfTen(Math.abs(shift));
    double bound = Decimals.computeMagnitudeBound(values, rowCount);
    int digitCount =
        Math.min(
            TypeCoercion.getIntegerDigits(type) + type.scale() - (type.isInteger() ? 1 : 0),
            DataType.MAX_LONG_PRECISION);
    if (bound >= 0x1p62
        || (shift < 0 ? bound / (double) factor + 1 : bound * (double) factor)
            >= (double) Decimals.getPowerOfTen(digitCount)) {
      return false;
    }
    result.reset(rowCount);
    if (result instanceof IntVector ints) {
      for (int i = 0; i < rowCount; i++) {
        ints.getValues()[i] = (int) divideRounding(values[i], factor);
      }
      return true;
    }
    long[] output = result instanceof Int128Vector wide ? wide.getLows() : getLongs(result);
    if (shift < 0) {
      for (int i = 0; i < rowCount; i++) {
        output[i] = divideRounding(values[i], factor);
      }
    } else {
      for (int i = 0; i < rowCount; i++) {
        output[i] = values[i] * factor;
      }
    }
    if (result instanceof Int128Vector wide) {
      wide.extendSigns();
    }
    return true;
  }

  /** Rounds half away from zero without a branch. Requires a magnitude below 2^62. */
  private static long divideRounding(long value, long divisor) {
    long sign = value >> 63;
    return (value + ((divisor / 2 ^ sign) - sign)) / divisor;
  }
}

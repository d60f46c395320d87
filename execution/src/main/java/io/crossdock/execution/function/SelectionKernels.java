package io.crossdock.execution.function;

import io.crossdock.execution.function.comparison.Comparisons;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;

/** The kernels of {@code nullif}, {@code greatest} and {@code least}. */
final class SelectionKernels {
  private SelectionKernels() {}

  static Kernel createNullIfKernel() {
    BooleanVector scratch = new BooleanVector(DataType.BOOLEAN);
    return (arguments, rowCount, result) -> {
      boolean[] isEqual = Kernels.resetBooleans(scratch, rowCount);
      Comparisons.testNotDistinct(arguments[0], arguments[1], rowCount, isEqual);
      result.appendRange(arguments[0], 0, rowCount);
      for (int i = 0; i < rowCount; i++) {
        if (isEqual[i] && !result.isNull(i)) {
          result.setNull(i);
        }
      }
    };
  }

  /** Of equal values, the result is the first. */
  static Kernel createExtremumKernel(DataType type, boolean isMinimum) {
    BooleanVector scratch = new BooleanVector(DataType.BOOLEAN);
    IntVector indexVector = new IntVector(DataType.INTEGER);
    FlatVector candidates = FlatVector.create(type);
    return (arguments, rowCount, result) -> {
      boolean[] isBetter = Kernels.resetBooleans(scratch, rowCount);
      int[] indexes = Kernels.resetInts(indexVector, rowCount);
      result.appendRange(arguments[0], 0, rowCount);
      for (int j = 1; j < arguments.length; j++) {
        FlatVector next = arguments[j];
        if (!result.mayHaveNulls()
            && !next.mayHaveNulls()
            && tryKeepIntegers(next, rowCount, isMinimum, result)) {
          continue;
        }
        Comparisons.testLess(
            isMinimum ? next : result, isMinimum ? result : next, false, rowCount, isBetter);
        for (int i = 0; i < rowCount; i++) {
          int takesNext =
              ((isBetter[i] ? 1 : 0) | (result.isNull(i) ? 1 : 0)) & (next.isNull(i) ? 0 : 1);
          indexes[i] = i + (rowCount & -takesNext);
        }
        candidates.clear();
        candidates.appendRange(result, 0, rowCount);
        candidates.appendRange(next, 0, rowCount);
        result.clear();
        result.appendRows(candidates, indexes, 0, rowCount);
      }
    };
  }

  private static boolean tryKeepIntegers(
      FlatVector next, int rowCount, boolean isMinimum, FlatVector result) {
    int mask = isMinimum ? -1 : 0;
    if (result instanceof IntVector ints) {
      int[] values = Kernels.getInts(next);
      int[] extremes = ints.getValues();
      for (int i = 0; i < rowCount; i++) {
        extremes[i] = Math.max(extremes[i] ^ mask, values[i] ^ mask) ^ mask;
      }
    } else if (result instanceof LongVector longs) {
      long[] values = Kernels.getLongs(next);
      long[] extremes = longs.getValues();
      for (int i = 0; i < rowCount; i++) {
        extremes[i] = Math.max(extremes[i] ^ mask, values[i] ^ mask) ^ mask;
      }
    }
    return result instanceof IntVector || result instanceof LongVector;
  }
}

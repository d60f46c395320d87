package io.crossdock.execution.function.comparison;

import static io.crossdock.execution.function.kernel.Kernels.getDoubles;
import static io.crossdock.execution.function.kernel.Kernels.getInts;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.resetBooleans;
import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;

import io.crossdock.execution.function.kernel.BoundKernel;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.text.Utf8;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The kernels of comparisons and of {@code IN} lists. */
public final class Comparisons {
  private static final Set<Trait> TRAITS = Set.of(DENSE, INFALLIBLE);

  private Comparisons() {}

  public static BoundKernel bindKernel(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL -> bindEquality(false);
      case NOT_EQUAL -> bindEquality(true);
      case LESS -> bindOrder(0, false);
      case GREATER -> bindOrder(1, false);
      case GREATER_OR_EQUAL -> bindOrder(0, true);
      case LESS_OR_EQUAL -> bindOrder(1, true);
      case NOT_DISTINCT ->
          new BoundKernel(
              (arguments, rowCount, result) ->
                  testNotDistinct(
                      arguments[0], arguments[1], rowCount, resetBooleans(result, rowCount)),
              Set.of(ACCEPTS_NULL));
    };
  }

  /** Returns a comparison of integer or NUMERIC operands, whose types may differ. */
  public static BoundKernel bindDecimalKernel(ComparisonOperator operator) {
    return new BoundKernel(new DecimalComparisonKernel(operator), Set.of(INFALLIBLE));
  }

  /** Returns the kernel that tests its argument of {@code type} for being one of the values. */
  public static BoundKernel bindInList(DataType type, List<ScalarValue> values) {
    return new BoundKernel(InListKernel.ofList(type, values), TRAITS);
  }

  /** Writes whether each pair of rows is equal, or both are NULL. */
  public static void testNotDistinct(
      FlatVector left, FlatVector right, int rowCount, boolean[] output) {
    testEqual(left, right, false, rowCount, output);
    for (int i = 0; (left.mayHaveNulls() || right.mayHaveNulls()) && i < rowCount; i++) {
      int nullCount = (left.isNull(i) ? 1 : 0) + (right.isNull(i) ? 1 : 0);
      output[i] = (((output[i] ? 1 : 0) & ~nullCount) | nullCount >> 1) != 0;
    }
  }

  private static BoundKernel bindEquality(boolean isNegated) {
    return new BoundKernel(
        (arguments, rowCount, result) ->
            testEqual(
                arguments[0], arguments[1], isNegated, rowCount, resetBooleans(result, rowCount)),
        TRAITS);
  }

  private static BoundKernel bindOrder(int lesserIndex, boolean isNegated) {
    return new BoundKernel(
        (arguments, rowCount, result) ->
            testLess(
                arguments[lesserIndex],
                arguments[1 - lesserIndex],
                isNegated,
                rowCount,
                resetBooleans(result, rowCount)),
        TRAITS);
  }

  private static void testEqual(
      FlatVector left, FlatVector right, boolean isNegated, int rowCount, boolean[] output) {
    switch (left) {
      case IntVector ints -> {
        int[] first = ints.getValues();
        int[] second = getInts(right);
        for (int i = 0; i < rowCount; i++) {
          output[i] = (first[i] == second[i]) ^ isNegated;
        }
      }
      case LongVector longs -> {
        long[] first = longs.getValues();
        long[] second = getLongs(right);
        for (int i = 0; i < rowCount; i++) {
          output[i] = (first[i] == second[i]) ^ isNegated;
        }
      }
      case DoubleVector doubles -> {
        double[] first = doubles.getValues();
        double[] second = getDoubles(right);
        for (int i = 0; i < rowCount; i++) {
          output[i] = ValueOrder.areDoublesEqual(first[i], second[i]) ^ isNegated;
        }
      }
      case BytesVector first when first.getType().hasByteOrder() -> {
        BytesVector second = (BytesVector) right;
        for (int i = 0; i < rowCount; i++) {
          output[i] = areBytesEqual(first, i, second, i) ^ isNegated;
        }
      }
      default -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] = (ValueOrder.compareRows(left, i, right, i) == 0) ^ isNegated;
        }
      }
    }
  }

  static boolean areBytesEqual(BytesVector left, int leftRow, BytesVector right, int rightRow) {
    int length = left.getLengths()[leftRow];
    if (length != right.getLengths()[rightRow]) {
      return false;
    }
    int leftStart = left.getStarts()[leftRow];
    int rightStart = right.getStarts()[rightRow];
    // Identifiers often share a prefix, so the last word rejects most unequal values.
    int lastWord = length - Long.BYTES;
    return (lastWord < 0
            || Utf8.readWord(left.getData(), leftStart + lastWord)
                == Utf8.readWord(right.getData(), rightStart + lastWord))
        && Arrays.equals(
            left.getData(),
            leftStart,
            leftStart + length,
            right.getData(),
            rightStart,
            rightStart + length);
  }

  /** The result of a row with a NULL is arbitrary. */
  public static void testLess(
      FlatVector left, FlatVector right, boolean isNegated, int rowCount, boolean[] output) {
    switch (left) {
      case IntVector ints ->
          OrderKernels.testLess(ints.getValues(), getInts(right), isNegated, rowCount, output);
      case LongVector longs ->
          OrderKernels.testLess(longs.getValues(), getLongs(right), isNegated, rowCount, output);
      case Int128Vector first
          when first.getType().kind() == TypeKind.NUMERIC
              && right instanceof Int128Vector second
              && first.fitsLongs(rowCount)
              && second.fitsLongs(rowCount) ->
          OrderKernels.testLess(first.getLows(), second.getLows(), isNegated, rowCount, output);
      case DoubleVector doubles -> {
        double[] first = doubles.getValues();
        double[] second = getDoubles(right);
        for (int i = 0; i < rowCount; i++) {
          output[i] = (!(first[i] >= second[i]) && !Double.isNaN(first[i])) ^ isNegated;
        }
      }
      case Int128Vector first when first.getType().kind() == TypeKind.NUMERIC -> {
        Int128Vector second = (Int128Vector) right;
        for (int i = 0; i < rowCount; i++) {
          int order =
              ValueOrder.compareInt128(
                  first.getHighs()[i],
                  first.getLows()[i],
                  second.getHighs()[i],
                  second.getLows()[i]);
          output[i] = (order < 0) ^ isNegated;
        }
      }
      case BytesVector first when first.getType().hasByteOrder() -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] =
              (ValueOrder.compareBytes(first, i, (BytesVector) right, i) >>> 31 != 0) ^ isNegated;
        }
      }
      default -> {
        for (int i = 0; i < rowCount; i++) {
          output[i] = (ValueOrder.compareRows(left, i, right, i) < 0) ^ isNegated;
        }
      }
    }
  }
}

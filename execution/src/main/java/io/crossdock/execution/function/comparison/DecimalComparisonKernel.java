package io.crossdock.execution.function.comparison;

import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScaledDecimals;

/**
 * Compares integer or NUMERIC operands of any scales. Floating-point estimates decide all rows
 * whose values are not nearly equal.
 */
final class DecimalComparisonKernel implements Kernel {
  private final ComparisonOperator operator;
  private double[] leftEstimates = new double[0];
  private double[] rightEstimates = new double[0];

  DecimalComparisonKernel(ComparisonOperator operator) {
    this.operator = operator;
  }

  @Override
  public void apply(FlatVector[] arguments, int rowCount, FlatVector result) {
    leftEstimates = estimateValues(arguments[0], rowCount, leftEstimates);
    rightEstimates = estimateValues(arguments[1], rowCount, rightEstimates);
    boolean[] resultsBySign = {operator.matchesOrder(1), operator.matchesOrder(-1)};
    boolean[] output = Kernels.resetBooleans(result, rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] =
          ScaledDecimals.areDistinctEstimates(leftEstimates[row], rightEstimates[row])
              ? resultsBySign[
                  (int)
                      (Double.doubleToRawLongBits(leftEstimates[row] - rightEstimates[row]) >>> 63)]
              : operator.matchesOrder(
                  Decimals.toBigDecimal(arguments[0], row)
                      .compareTo(Decimals.toBigDecimal(arguments[1], row)));
    }
  }

  private static double[] estimateValues(FlatVector vector, int rowCount, double[] scratch) {
    double[] estimates = scratch.length < rowCount ? new double[rowCount] : scratch;
    if (vector instanceof BytesVector numbers) {
      for (int row = 0; row < rowCount; row++) {
        estimates[row] = ScaledDecimals.estimateValue(numbers, row);
      }
    } else {
      int scale = vector.getType().scale();
      for (int row = 0; row < rowCount; row++) {
        estimates[row] =
            ScaledDecimals.estimateValue(
                Decimals.getHigh(vector, row), Decimals.getLow(vector, row), scale);
      }
    }
    return estimates;
  }
}

package io.crossdock.execution.function.numeric;

import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Computes a NUMERIC result per row. It first tries an implementation in fixed precision, which
 * gives exactly the result of the {@link BigDecimal} operation or declines the row.
 */
public final class DecimalKernel implements Kernel {
  /** Sets {@code math.result}, or returns false. */
  public interface FastPath {
    boolean tryCompute(FixedPrecisionMath math, FlatVector[] arguments, int row);
  }

  private final FixedPrecisionMath math = new FixedPrecisionMath();
  private final FastPath fastPath;
  private final DecimalMath.Operation operation;

  private DecimalKernel(FastPath fastPath, DecimalMath.Operation operation) {
    this.fastPath = fastPath;
    this.operation = operation;
  }

  public static KernelFactory createFactory(FastPath fastPath, DecimalMath.Operation operation) {
    return _ -> new DecimalKernel(fastPath, operation);
  }

  @Override
  public void apply(FlatVector[] arguments, int rowCount, FlatVector result) {
    BigDecimal[] operands = new BigDecimal[arguments.length];
    for (int row = 0; row < rowCount; row++) {
      if (fastPath.tryCompute(math, arguments, row)) {
        math.result.appendTo(result);
        continue;
      }
      for (int i = 0; i < operands.length; i++) {
        operands[i] = Decimals.toBigDecimal(arguments[i], row);
      }
      Decimals.appendBigDecimal(result, operation.computeValue(Arrays.asList(operands)));
    }
  }
}

package io.crossdock.execution.function.cast;

import io.crossdock.execution.function.kernel.NullPropagation;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.Consumer;

/**
 * Converts a function's results to the type that a stored plan has for the call. The two differ if
 * the release that planned the call had another result rule. Not thread-safe.
 */
public final class ResultConverter {
  /** The first release refused a rounded result with fewer significant digits than this. */
  private static final int MIN_ROUNDED_DIGITS = 10;

  private final FlatVector input;
  private final DataType plannedType;
  private final NullPropagation cast;

  public ResultConverter(DataType computedType, DataType plannedType) {
    this.plannedType = plannedType;
    input = FlatVector.create(computedType);
    // No conversion between the result types of one function depends on the context.
    cast =
        new NullPropagation(
            Casts.bindKernel(
                computedType, plannedType, new EvaluationContext(0, 0, "UTC", "", false, 0)),
            List.of(computedType),
            plannedType);
  }

  /**
   * Replaces the contents of {@code result} with the {@code rowCount} values that {@code producer}
   * appends to a vector of the computed type.
   */
  public void convertResults(Consumer<FlatVector> producer, int rowCount, FlatVector result) {
    input.clear();
    producer.accept(input);
    if (input.getType().isUnconstrainedNumeric()) {
      for (int row = 0; row < rowCount; row++) {
        if (!input.isNull(row) && Decimals.getScale(input, row) > plannedType.scale()) {
          checkUnderflow(Decimals.toBigDecimal(input, row).stripTrailingZeros());
        }
      }
    }
    result.clear();
    result.appendRange(cast.applyKernel(new FlatVector[] {input}, rowCount), 0, rowCount);
  }

  private void checkUnderflow(BigDecimal value) {
    int removedDigitCount = value.scale() - plannedType.scale();
    if (removedDigitCount > 0 && value.precision() - removedDigitCount < MIN_ROUNDED_DIGITS) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field underflow: the stored plan's type %s has too few fraction digits for %s"
              .formatted(plannedType, value.round(MathContext.DECIMAL64)));
    }
  }
}

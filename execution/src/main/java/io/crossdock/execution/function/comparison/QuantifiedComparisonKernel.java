package io.crossdock.execution.function.comparison;

import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ValueOrder;
import org.jspecify.annotations.Nullable;

/**
 * Compares a value with ANY or ALL elements of an array. For {@code = ANY} and {@code <> ALL}, an
 * array that consecutive rows share, such as the result of a subquery, becomes a hash set.
 */
public final class QuantifiedComparisonKernel implements Kernel {
  /** Building a set costs about as much as this many linear searches. */
  private static final int SEARCHES_BEFORE_HASHING = 4;

  private static final int MIN_HASHED_LENGTH = 16;

  private final ComparisonOperator operator;

  /** The result of one comparison that decides the row: true for ANY, and false for ALL. */
  private final boolean decisiveValue;

  private final boolean isMembershipTest;

  // The array of the previous row, and the number of consecutive rows that have searched it.
  private @Nullable FlatVector lastElements;
  private long lastVersion;
  private int lastStart;
  private int lastLength;
  private int searchCount;
  private @Nullable InListKernel lastSet;

  public QuantifiedComparisonKernel(ComparisonOperator operator, boolean isAny) {
    this.operator = operator;
    decisiveValue = isAny;
    isMembershipTest =
        operator == (isAny ? ComparisonOperator.EQUAL : ComparisonOperator.NOT_EQUAL);
  }

  @Override
  public void apply(FlatVector[] arguments, int rowCount, FlatVector result) {
    FlatVector values = arguments[0];
    ArrayVector arrays = (ArrayVector) arguments[1];
    FlatVector elements = arrays.getElements();
    boolean[] output = Kernels.resetBooleans(result, rowCount);
    for (int row = 0; row < rowCount; row++) {
      int start = arrays.getStarts()[row];
      int length = arrays.getLengths()[row];
      if (arrays.isNull(row) || (length > 0 && values.isNull(row))) {
        result.setNull(row);
        continue;
      }
      InListKernel set = findSet(elements, start, length);
      boolean isDecided = set != null && set.containsRow(values, row);
      boolean hasNull = set != null && set.hasNull();
      for (int i = start; set == null && !isDecided && i < start + length; i++) {
        if (elements.isNull(i)) {
          hasNull = true;
        } else {
          isDecided =
              operator.matchesOrder(ValueOrder.compareRows(values, row, elements, i))
                  == decisiveValue;
        }
      }
      output[row] = isDecided == decisiveValue;
      if (hasNull && !isDecided) {
        result.setNull(row);
      }
    }
  }

  private @Nullable InListKernel findSet(FlatVector elements, int start, int length) {
    if (!isMembershipTest || length < MIN_HASHED_LENGTH) {
      return null;
    }
    if (elements != lastElements
        || elements.getVersion() != lastVersion
        || start != lastStart
        || length != lastLength) {
      lastElements = elements;
      lastVersion = elements.getVersion();
      lastStart = start;
      lastLength = length;
      searchCount = 0;
      lastSet = null;
    }
    if (lastSet == null && ++searchCount > SEARCHES_BEFORE_HASHING) {
      lastSet = new InListKernel(elements, start, length);
    }
    return lastSet;
  }
}

package io.crossdock.execution.function.kernel;

import static io.crossdock.execution.function.kernel.Trait.ACCEPTS_NULL;
import static io.crossdock.execution.function.kernel.Trait.DENSE;

import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import java.util.List;

/**
 * Runs a kernel so that a strict function gives NULL, and no error, for a row with a NULL input.
 */
public final class NullPropagation {
  private final Kernel kernel;
  private final boolean acceptsNull;
  private final boolean isDense;
  private final FlatVector[] compactArguments;
  private final FlatVector compactResult;
  private final FlatVector result;
  private boolean[] nullRows = new boolean[0];
  private int[] indexes = new int[0];

  public NullPropagation(BoundKernel bound, List<DataType> argumentTypes, DataType resultType) {
    kernel = bound.kernel();
    acceptsNull = bound.traits().contains(ACCEPTS_NULL);
    isDense = bound.traits().contains(DENSE);
    compactArguments = argumentTypes.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    compactResult = FlatVector.create(resultType);
    result = FlatVector.create(resultType);
  }

  /** Returns {@code rowCount} results, valid until the next call or until an argument changes. */
  public FlatVector applyKernel(FlatVector[] arguments, int rowCount) {
    result.clear();
    if (rowCount == 0) {
      return result;
    }
    if (acceptsNull || !findNullRows(arguments, rowCount)) {
      kernel.apply(arguments, rowCount, result);
      return result;
    }
    return isDense && tryApplyToAllRows(arguments, rowCount)
        ? result
        : applyToNonNullRows(arguments, rowCount);
  }

  private boolean findNullRows(FlatVector[] arguments, int rowCount) {
    boolean mayHaveNulls = false;
    for (FlatVector argument : arguments) {
      boolean[] nulls = argument.getNulls();
      if (nulls != null && !mayHaveNulls) {
        mayHaveNulls = true;
        nullRows = nullRows.length < rowCount ? new boolean[rowCount] : nullRows;
        System.arraycopy(nulls, 0, nullRows, 0, rowCount);
      } else if (nulls != null) {
        mergeNulls(nulls, nullRows, rowCount);
      }
    }
    return mayHaveNulls;
  }

  private boolean tryApplyToAllRows(FlatVector[] arguments, int rowCount) {
    try {
      kernel.apply(arguments, rowCount, result);
    } catch (QueryException _) {
      // The arbitrary value of a NULL row may have caused the error.
      return false;
    }
    mergeNulls(nullRows, result.getMutableNulls(), rowCount);
    return true;
  }

  private FlatVector applyToNonNullRows(FlatVector[] arguments, int rowCount) {
    indexes = indexes.length < rowCount ? new int[rowCount] : indexes;
    int compactCount = 0;
    for (int i = 0; i < rowCount; i++) {
      indexes[compactCount] = i;
      compactCount += nullRows[i] ? 0 : 1;
    }
    compactResult.clear();
    if (compactCount > 0) {
      for (int i = 0; i < arguments.length; i++) {
        compactArguments[i].selectRows(arguments[i], indexes, compactCount);
      }
      kernel.apply(compactArguments, compactCount, compactResult);
    }
    compactResult.appendNull();
    for (int i = 0, next = 0; i < rowCount; i++) {
      indexes[i] = nullRows[i] ? compactCount : next;
      next += nullRows[i] ? 0 : 1;
    }
    return result.selectRows(compactResult, indexes, rowCount);
  }

  private static void mergeNulls(boolean[] source, boolean[] target, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      target[i] |= source[i];
    }
  }
}

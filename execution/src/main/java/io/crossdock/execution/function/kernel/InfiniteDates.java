package io.crossdock.execution.function.kernel;

import com.google.common.base.Ascii;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Dates;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the infinite dates and timestamps of Parquet files out of calendar arithmetic. */
public final class InfiniteDates {
  /** As in PostgreSQL, shifting or truncating an infinite value does not change it. */
  private static final Set<String> PRESERVING_FUNCTIONS =
      Set.of("+", "-", "date", "date_trunc", "timezone");

  private InfiniteDates() {}

  public static boolean canBeInfinite(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  /**
   * Returns the infinite value of {@code type} that the SQL literal {@code text} denotes, if any.
   */
  public static Expression.@Nullable Literal parseLiteral(String text, DataType type) {
    if (!canBeInfinite(type)) {
      return null;
    }
    long maxValue = type.kind() == TypeKind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    return switch (Ascii.toLowerCase(text.strip())) {
      case "infinity", "+infinity" -> Expression.Literal.ofLong(type, maxValue);
      case "-infinity" -> Expression.Literal.ofLong(type, -maxValue);
      default -> null;
    };
  }

  /** Requires a vector of dates or timestamps. */
  public static boolean isInfinite(FlatVector values, int row) {
    return values instanceof IntVector days
        ? Dates.isInfiniteDate(days.getValues()[row])
        : Dates.isInfiniteTimestamp(values.getLong(row));
  }

  /**
   * Returns a factory whose kernels throw 0A000 for an infinite argument of {@code operationName}.
   */
  public static KernelFactory requireFinite(String operationName, KernelFactory factory) {
    return site -> {
      Kernel kernel = factory.createKernel(site);
      return (arguments, rowCount, result) -> {
        for (FlatVector argument : arguments) {
          if (canBeInfinite(argument.getType()) && containsInfinity(argument, rowCount)) {
            throw QueryException.createUnsupported(
                "an infinite date or timestamp in " + operationName);
          }
        }
        kernel.apply(arguments, rowCount, result);
      };
    };
  }

  /** Returns a factory that preserves or refuses an infinite argument of {@code functionName}. */
  public static KernelFactory adaptFunction(String functionName, KernelFactory factory) {
    return site ->
        (PRESERVING_FUNCTIONS.contains(functionName) && canBeInfinite(site.resultType())
                ? preserveInfinity(factory)
                : requireFinite('"' + functionName + '"', factory))
            .createKernel(site);
  }

  /**
   * Extends {@code factory} to infinite values. Its result and exactly one argument are dates or
   * timestamps.
   */
  public static KernelFactory preserveInfinity(KernelFactory factory) {
    return site -> {
      Kernel kernel = factory.createKernel(site);
      return (arguments, rowCount, result) -> {
        int inputIndex = 0;
        while (!canBeInfinite(arguments[inputIndex].getType())) {
          inputIndex++;
        }
        FlatVector input = arguments[inputIndex];
        if (!containsInfinity(input, rowCount)) {
          kernel.apply(arguments, rowCount, result);
          return;
        }
        FlatVector finiteInput = FlatVector.create(input.getType());
        for (int i = 0; i < rowCount; i++) {
          Kernels.appendInteger(isInfinite(input, i) ? 0 : input.getLong(i), finiteInput);
        }
        FlatVector[] finiteArguments = arguments.clone();
        finiteArguments[inputIndex] = finiteInput;
        kernel.apply(finiteArguments, rowCount, result);
        for (int i = 0; i < rowCount; i++) {
          if (isInfinite(input, i)) {
            setInfinity(result, i, Long.signum(input.getLong(i)));
          }
        }
      };
    };
  }

  private static void setInfinity(FlatVector values, int row, int sign) {
    if (values instanceof IntVector days) {
      days.getValues()[row] = sign * Integer.MAX_VALUE;
    } else {
      ((LongVector) values).getValues()[row] = sign * Long.MAX_VALUE;
    }
  }

  /** The loops are reductions, which the JIT compiler vectorizes. */
  private static boolean containsInfinity(FlatVector values, int rowCount) {
    if (values instanceof IntVector dates) {
      int[] days = dates.getValues();
      int min = 0;
      int max = 0;
      for (int i = 0; i < rowCount; i++) {
        min = Math.min(min, days[i]);
        max = Math.max(max, days[i]);
      }
      return Dates.isInfiniteDate(min) || Dates.isInfiniteDate(max);
    }
    long[] micros = ((LongVector) values).getValues();
    long min = 0;
    long max = 0;
    for (int i = 0; i < rowCount; i++) {
      min = Math.min(min, micros[i]);
      max = Math.max(max, micros[i]);
    }
    return Dates.isInfiniteTimestamp(min) || Dates.isInfiniteTimestamp(max);
  }
}

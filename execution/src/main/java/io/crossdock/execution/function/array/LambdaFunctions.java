package io.crossdock.execution.function.array;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/**
 * The three higher-order functions to which the planner reduces all others. The arguments after the
 * lambda are the values that it captures. The expression compiler evaluates the calls.
 */
public final class LambdaFunctions {
  /** Arguments: an array or map, and a lambda of the element that returns the new element. */
  public static final String TRANSFORM = "transform_elements";

  /** Arguments: an array or map, and a lambda of the element that returns whether to keep it. */
  public static final String FILTER = "filter_elements";

  /**
   * Arguments: an array, the initial state, and a lambda of the state and the element. Returns an
   * array of only the last state, which distinguishes a NULL state from a NULL array.
   */
  public static final String REDUCE = "reduce_elements";

  private LambdaFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    table
        .define(String.join(", ", TRANSFORM, FILTER, REDUCE), "Internal: applies a lambda.")
        .add(
            "any, any... -> any",
            (_, _) -> {
              throw new QueryException(
                  SqlState.UNDEFINED_FUNCTION, "SQL cannot call this internal function");
            },
            _ -> {
              throw new IllegalStateException("ExpressionCompiler must evaluate a lambda");
            },
            Trait.ACCEPTS_NULL,
            Trait.INFALLIBLE);
  }
}

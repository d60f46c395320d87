package io.crossdock.execution.aggregate;

import io.crossdock.vector.DataType;
import java.util.List;

/**
 * An aggregate function resolved for its arguments.
 *
 * @param parameterTypes the types to which the planner casts the arguments
 * @param stateTypes the columns of a partial result; empty unless the function is mergeable
 */
public record AggregateSignature(
    String name, List<DataType> parameterTypes, DataType resultType, List<DataType> stateTypes) {
  /**
   * Returns true if a call without {@code DISTINCT} or an order can run as partial and final steps.
   */
  public boolean isMergeable() {
    return !stateTypes.isEmpty();
  }
}

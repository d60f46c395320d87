package io.crossdock.plan;

import io.crossdock.vector.DataType;

/**
 * A column of a plan, and the expression that reads it. One node defines it; a node that passes it
 * on unchanged outputs the same column.
 *
 * @param id unique within a plan
 * @param name for display only
 */
public record Column(int id, String name, DataType type) implements Expression {
  /** Returns false if equal values can differ (0.0 and -0.0, 1 month and 30 days). */
  public boolean hasExactEquality() {
    return type.hasExactEquality();
  }

  @Override
  public String toString() {
    return name + "#" + id;
  }
}

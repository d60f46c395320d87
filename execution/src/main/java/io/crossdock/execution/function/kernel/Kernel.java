package io.crossdock.execution.function.kernel;

import io.crossdock.vector.FlatVector;

/** The vectorized implementation of one call site. It may keep state, so it is not thread-safe. */
@FunctionalInterface
public interface Kernel {
  /**
   * Writes {@code rowCount} rows to the empty vector {@code result}. An argument has at least that
   * many rows. Unless the function has {@link Trait#ACCEPTS_NULL}, the caller handles NULL inputs.
   */
  void apply(FlatVector[] arguments, int rowCount, FlatVector result);
}

package io.crossdock.execution.operator;

import io.crossdock.vector.QueryException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Closes groups of operators and their resources. */
public final class Resources {
  private Resources() {}

  /** Closes every non-null resource, and then throws the first failure. */
  public static void closeAll(@Nullable AutoCloseable... resources) {
    closeAll(Arrays.asList(resources));
  }

  public static void closeAll(Iterable<? extends @Nullable AutoCloseable> resources) {
    QueryException failure = null;
    for (AutoCloseable resource : resources) {
      try {
        if (resource != null) {
          resource.close();
        }
      } catch (Exception e) {
        if (failure == null) {
          failure = QueryException.from(e);
        } else if (failure != e) {
          failure.addSuppressed(e);
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }
}

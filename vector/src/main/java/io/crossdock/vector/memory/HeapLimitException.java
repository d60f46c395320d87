package io.crossdock.vector.memory;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/**
 * An allocation that {@link HeapGuard} refused. {@link QueryException#from} gives it SQLSTATE
 * 53200. It is not a {@code QueryException} itself, because handlers of those treat a row as
 * invalid.
 */
public final class HeapLimitException extends RuntimeException {
  HeapLimitException(String message) {
    super(message, new QueryException(SqlState.OUT_OF_MEMORY, message));
  }
}

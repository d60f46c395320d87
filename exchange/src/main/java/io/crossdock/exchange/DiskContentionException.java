package io.crossdock.exchange;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** The disk is full, and another job holds more of it than the one that needs space. */
public final class DiskContentionException extends QueryException {
  DiskContentionException(String message) {
    super(SqlState.DISK_FULL, message);
  }
}

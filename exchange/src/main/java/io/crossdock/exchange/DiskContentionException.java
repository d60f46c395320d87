package io.crossdock.exchange;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** The disk is full, and the job that needs space should wait for other jobs to release theirs. */
public final class DiskContentionException extends QueryException {
  DiskContentionException(String message) {
    super(SqlState.DISK_FULL, message);
  }
}

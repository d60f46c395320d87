package io.crossdock.worker.stream;

import io.crossdock.vector.QueryException;

/** The load of the joined tables of one interval has failed. */
final class JoinLoadException extends QueryException {
  private final long checkpointId;

  JoinLoadException(long checkpointId, QueryException cause) {
    super(cause.getSqlState(), cause.getMessage(), cause);
    this.checkpointId = checkpointId;
  }

  long getCheckpointId() {
    return checkpointId;
  }
}

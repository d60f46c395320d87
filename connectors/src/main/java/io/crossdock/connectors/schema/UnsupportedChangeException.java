package io.crossdock.connectors.schema;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** A well-formed Debezium change cannot be applied, so omitting it would leave stale rows. */
public final class UnsupportedChangeException extends QueryException {
  public UnsupportedChangeException(String message) {
    super(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}

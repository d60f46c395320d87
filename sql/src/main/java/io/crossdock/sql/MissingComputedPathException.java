package io.crossdock.sql;

import io.crossdock.vector.QueryException;

/** No file matches a computed path. Another execution of the statement can compute another path. */
public final class MissingComputedPathException extends QueryException {
  public MissingComputedPathException(QueryException failure) {
    super(failure.getSqlState(), String.valueOf(failure.getMessage()), failure);
  }
}

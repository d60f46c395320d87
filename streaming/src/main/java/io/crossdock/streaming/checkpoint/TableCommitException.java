package io.crossdock.streaming.checkpoint;

import com.google.common.base.Throwables;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.nio.file.NoSuchFileException;

/**
 * The master could not commit to a table of one output, or plan the scan of a table that it joins.
 */
final class TableCommitException extends RuntimeException {
  private final String outputId;

  TableCommitException(String outputId, QueryException cause) {
    // The catalog reports a missing file as an I/O error.
    super(
        Throwables.getRootCause(cause) instanceof NoSuchFileException
            ? new QueryException(SqlState.UNDEFINED_FILE, cause.getMessage(), cause)
            : cause);
    this.outputId = outputId;
  }

  String getOutputId() {
    return outputId;
  }
}

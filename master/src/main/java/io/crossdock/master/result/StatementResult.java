package io.crossdock.master.result;

import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of a statement, read at the client's pace. Several may be open in one session. */
public interface StatementResult extends AutoCloseable {
  /** Returns the columns, or null if the statement returns no rows. */
  @Nullable List<ResultColumn> getColumns();

  /** Blocks for the next batch, which is valid until the next call. Returns null at the end. */
  @Nullable RowBatch readBatch();

  /**
   * Throws 42501 if the session's role was dropped, and 25P02 in a failed transaction. Call it
   * before a later request continues to read the result.
   */
  default void checkResumable() {}

  /** Reads to the end and discards the rows. */
  default void skipRows() {
    while (readBatch() != null) {
      // Only errors and the row count matter.
    }
  }

  /** Returns the tag for CommandComplete, such as {@code SELECT 3}; final after the last batch. */
  String getCommandTag();

  /** Releases the result, and cancels the job if it still runs. */
  @Override
  void close();
}

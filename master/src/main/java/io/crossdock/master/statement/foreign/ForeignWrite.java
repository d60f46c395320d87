package io.crossdock.master.statement.foreign;

import io.crossdock.metadata.Cancellation;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * One execution of an INSERT into another system. A connector runs its query in one of two ways.
 */
public interface ForeignWrite {
  /** Returns the statement's column list, which can be empty. */
  List<String> getColumnNames();

  Cancellation getCancellation();

  /** Passes the rows to {@code output} in the text format of COPY, each exactly once. Blocks. */
  void sendRows(OutputStream output) throws IOException;

  /**
   * Lets the workers write Parquet files. Failed attempts can leave others in the directory.
   * Blocks.
   */
  List<WrittenFile> writeFiles(WriteTarget target);
}

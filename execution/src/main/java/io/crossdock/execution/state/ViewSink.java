package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateFileManifest.Table;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.WrittenDeletionVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The files of a view and of its error table. One thread calls it at a time; no method blocks. */
public interface ViewSink {
  /** Writes one file. Closing it discards the file unless {@link #finish} was called. */
  interface RowFileWriter extends AutoCloseable {
    String getPath();

    /** Returns the number of appended rows, which is the position of the next one. */
    int getRowCount();

    void appendBatch(RowBatch rows);

    /** Returns a future to await before more rows are appended, or null. */
    @Nullable CompletableFuture<?> getBlockingFuture();

    /** Ends the file. When the future completes, the file is durable and part of the checkpoint. */
    CompletableFuture<?> finish();

    @Override
    void close();
  }

  RowFileWriter createFile(Table table, long checkpointId, boolean isCompressed);

  /** Removes a finished file with the checkpoint whose snapshot is completed next. */
  void removeFile(Table table, String path);

  /** Returns the error table's row for a group whose output fails. */
  List<ScalarValue> buildErrorRow(String keys, String reason);

  /** Appends a row to the error table. A negative {@code weight} retracts equal rows. */
  void addRowError(String payload, String reason, long weight);

  CompletableFuture<BitSet> readDeletionVector(DeletionVectorLocation location);

  /**
   * Replaces the deletion vectors of files with the checkpoint. The positions must not change until
   * the future completes.
   */
  CompletableFuture<List<WrittenDeletionVector>> writeDeletionVectors(
      Table table, long checkpointId, Map<String, BitSet> positionsByPath);

  /**
   * Returns the directory in which a checkpoint creates the files that belong to {@code directory}.
   */
  default String resolveDirectory(String directory, long checkpointId) {
    return directory;
  }
}

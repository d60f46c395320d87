package io.crossdock.worker.stream;

import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;

/** Distinguishes a missing file from a local warehouse that this worker has not mounted. */
final class WarehouseMount {
  private WarehouseMount() {}

  /**
   * Returns {@code error}, or an I/O error if it reports a missing file and no directory above
   * {@code location} is a warehouse. Only a missing file counts against an output's attempts.
   *
   * @param location any location in the warehouse
   */
  static QueryException classifyError(QueryException error, String location, BlobStore blobStore) {
    return error.getSqlState() != SqlState.UNDEFINED_FILE
            || BlobStores.isRemote(location)
            || BlobLocations.streamPrefixes(location)
                .anyMatch(prefix -> hasMarker(prefix, blobStore))
        ? error
        : new QueryException(
            SqlState.IO_ERROR,
            "the worker has not mounted the warehouse: " + error.getMessage(),
            error);
  }

  private static boolean hasMarker(String directory, BlobStore blobStore) {
    try {
      return blobStore.findInfo(directory + "/" + BlobLocations.WAREHOUSE_MARKER_PATH).isPresent();
    } catch (IOException _) {
      return false;
    }
  }
}

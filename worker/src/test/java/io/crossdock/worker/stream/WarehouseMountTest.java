package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarehouseMountTest {
  private final BlobStore blobStore = BlobStores.create(null);
  private final QueryException missingFile = new QueryException(SqlState.UNDEFINED_FILE, "no file");

  @Test
  void reportsAMissingFileOnlyWhileTheWarehouseIsMounted(@TempDir Path warehouse)
      throws IOException {
    String stateDirectory = warehouse + "/view/state";
    QueryException error = WarehouseMount.classifyError(missingFile, stateDirectory, blobStore);
    assertThat(error.getSqlState()).isEqualTo(SqlState.IO_ERROR);
    assertThat(error).hasMessage("the worker has not mounted the warehouse: no file");

    blobStore.writeAll(warehouse + "/" + BlobLocations.WAREHOUSE_MARKER_PATH, new byte[0]);
    assertThat(WarehouseMount.classifyError(missingFile, stateDirectory, blobStore))
        .isSameAs(missingFile);
  }

  @Test
  void keepsOtherErrorsAndThoseOfARemoteWarehouse(@TempDir Path warehouse) {
    QueryException overflow = new QueryException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "overflow");
    assertThat(WarehouseMount.classifyError(overflow, warehouse + "/view/state", blobStore))
        .isSameAs(overflow);
    assertThat(WarehouseMount.classifyError(missingFile, "s3://bucket/view/state", blobStore))
        .isSameAs(missingFile);
  }
}

package io.crossdock.metastore.transaction;

import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.warehouse.WarehouseLease;
import io.crossdock.storage.BlobStore;

/** The services of a master that a transaction uses. */
public interface TransactionServices {
  MasterConfig config();

  BlobStore blobStore();

  TableStore tableStore();

  MetadataLog log();

  SnapshotPins pins();

  WarehouseLease warehouseLease();
}

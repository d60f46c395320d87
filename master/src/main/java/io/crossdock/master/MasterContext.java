package io.crossdock.master;

import io.crossdock.catalog.TableStore;
import io.crossdock.master.catalog.SnapshotPins;
import io.crossdock.master.catalog.WarehouseLease;
import io.crossdock.master.cluster.Membership;
import io.crossdock.master.job.JobOwnership;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;

/**
 * The services of a master that coordinators share. A coordinator registers handlers for its own
 * worker messages on the transport.
 *
 * @param pins hold a pin while tasks read a table snapshot that a later commit could expire
 */
public record MasterContext(
    MasterConfig config,
    Transport transport,
    BlobStore blobStore,
    TableStore tableStore,
    MetadataLog log,
    SnapshotPins pins,
    Membership membership,
    JobOwnership ownership,
    WarehouseLease warehouseLease) {

  /** Returns the directory for the files of the relation {@code relationId}. */
  public String getRelationDirectory(String relationId) {
    return config.resolveInWarehouse(relationId);
  }
}

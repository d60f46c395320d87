package io.crossdock.scheduler;

import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.lease.JobOwnership;
import io.crossdock.metastore.transaction.TransactionServices;
import io.crossdock.metastore.warehouse.WarehouseLease;
import io.crossdock.rpc.Transport;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.storage.PackingBlobStore;

/**
 * The services of a master that coordinators share. A coordinator registers handlers for its own
 * worker messages on the transport.
 *
 * @param pins hold a pin while tasks read a table snapshot that a later commit could expire
 */
public record MasterContext(
    MasterConfig config,
    Transport transport,
    PackingBlobStore blobStore,
    TableStore tableStore,
    MetadataLog log,
    SnapshotPins pins,
    Membership membership,
    JobOwnership ownership,
    WarehouseLease warehouseLease)
    implements TransactionServices {

  /** Returns the directory for the files of the relation {@code relationId}. */
  public String getRelationDirectory(String relationId) {
    return config.resolveInWarehouse(relationId);
  }
}

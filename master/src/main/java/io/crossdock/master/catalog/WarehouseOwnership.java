package io.crossdock.master.catalog;

import io.crossdock.catalog.FileLocations;
import io.crossdock.master.MasterConfig;
import io.crossdock.master.metadata.Keyspace;
import io.crossdock.master.metadata.MetadataLog;
import io.crossdock.master.metadata.MetadataSnapshot;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.storage.BlobInfo;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Keeps a copy of a cluster, and any other cluster, from writing and deleting in its warehouse.
 * Each master stores a claim there when it starts, and stops if it contradicts the existing claims.
 * A restore replaces the claims together with the log, so it passes.
 */
public final class WarehouseOwnership {
  static final Keyspace<ClusterId> KEYSPACE = new Keyspace<>("cluster", ClusterId.class);
  private static final String ID_KEY = "id";
  private static final String CLAIM_SUFFIX = ".claim";

  /** The warehouse is not this master's. Trying again does not help. */
  public static final class ForeignWarehouseException extends IOException {
    private ForeignWarehouseException(String message) {
      super(message);
    }
  }

  record ClusterId(String value) {}

  /** Where a master last started, and the index that its cluster's log had reached then. */
  record Claim(
      ClusterId clusterId, String masterName, String host, String dataDirectory, long logIndex) {}

  private final MasterConfig config;
  private final MetadataLog log;
  private final BlobStore blobStore;
  private final String claimDirectory;

  public WarehouseOwnership(MasterConfig config, MetadataLog log, BlobStore blobStore) {
    this.config = config;
    this.log = log;
    this.blobStore = blobStore;
    claimDirectory = config.resolveInWarehouse("_owner");
  }

  /**
   * Checks the claims and stores this master's. Call it before the master writes to the log or to
   * the warehouse.
   */
  public void claimWarehouse() throws IOException {
    // Another master can store a claim meanwhile, so the log is read second.
    Map<String, Claim> claims = readClaims();
    MetadataSnapshot snapshot = log.readSnapshot();
    String host = config.getLocalAddress().host();
    String dataDirectory = config.dataDirectory().toRealPath().toString();
    checkLocation(snapshot);
    for (Map.Entry<String, Claim> entry : claims.entrySet()) {
      Claim claim = entry.getValue();
      if (!snapshot.get(KEYSPACE, ID_KEY).equals(Optional.of(claim.clusterId()))) {
        throw createRefusal("it belongs to another cluster", claimDirectory);
      } else if (claim.logIndex() > snapshot.getIndex()) {
        throw createRefusal(
            "it has been used at log index %d, but this log ends at %d and is an older copy"
                .formatted(claim.logIndex(), snapshot.getIndex()),
            claimDirectory);
      } else if (claim.masterName().equals(config.name())
          && !(claim.host().equals(host) && claim.dataDirectory().equals(dataDirectory))) {
        throw createRefusal(
            "it belongs to the master in %s on %s, of which %s on %s may be a copy"
                .formatted(claim.dataDirectory(), claim.host(), dataDirectory, host),
            entry.getKey());
      }
    }
    // The write advances the log index beyond that of every earlier backup.
    ClusterId clusterId =
        log.updateAndGet(transaction -> {
          ClusterId id =
              transaction
                  .get(KEYSPACE, ID_KEY)
                  .orElseGet(() -> new ClusterId(UUID.randomUUID().toString()));
          transaction.put(KEYSPACE, ID_KEY, id);
          return id;
        });
    blobStore.writeAll(
        claimDirectory + "/" + config.name() + CLAIM_SUFFIX,
        RecordCodec.encode(
            new Claim(
                clusterId, config.name(), host, dataDirectory, log.getLocalSnapshot().getIndex())));
  }

  private Map<String, Claim> readClaims() throws IOException {
    Map<String, Claim> claimsByLocation = new TreeMap<>();
    for (BlobInfo blob : blobStore.list(claimDirectory)) {
      if (blob.location().endsWith(CLAIM_SUFFIX)) {
        claimsByLocation.put(
            blob.location(), RecordCodec.decode(blobStore.readAll(blob.location()), Claim.class));
      }
    }
    return claimsByLocation;
  }

  /** The log holds absolute locations, so a copy with its own warehouse would use the original. */
  private void checkLocation(MetadataSnapshot snapshot) throws ForeignWarehouseException {
    List<String> directories =
        Stream.concat(
                snapshot.list(Relations.KEYSPACE).values().stream()
                    .map(Relation::directory)
                    .filter(Objects::nonNull),
                snapshot.list(WriteIntent.KEYSPACE).values().stream().map(WriteIntent::directory))
            .toList();
    if (!directories.isEmpty()
        && directories.stream()
            .noneMatch(
                directory -> FileLocations.isInside(directory, config.warehouseLocation()))) {
      throw new ForeignWarehouseException(
          "the tables of master %s are not in its warehouse %s, but in directories such as %s. Restore a backup to its original paths"
              .formatted(config.name(), config.warehouseLocation(), directories.getFirst()));
    }
  }

  private ForeignWarehouseException createRefusal(String reason, String claimLocation) {
    return new ForeignWarehouseException(
        "master %s cannot use the warehouse %s: %s. If that owner will never run again, delete %s and start again"
            .formatted(config.name(), config.warehouseLocation(), reason, claimLocation));
  }
}

package io.crossdock.metastore.garbage;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metastore.Garbage;
import java.util.List;
import java.util.Objects;

/**
 * The committed {@link io.crossdock.storage.FilePack}s of one directory, which is the key. Later
 * {@link Garbage} waits until they are unpacked, because that can create its files.
 *
 * @param tableIds the tables that have files in the packs
 * @param batchIds if there are any, the files are in these batches on the masters instead
 */
public record PackGroup(List<String> tableIds, List<BatchId> batchIds) {
  public static final Keyspace<PackGroup> KEYSPACE = new Keyspace<>("pack_groups", PackGroup.class);

  public PackGroup {
    batchIds = Objects.requireNonNullElse(batchIds, List.of());
  }

  public PackGroup(List<String> tableIds) {
    this(tableIds, List.of());
  }
}

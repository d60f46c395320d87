package io.crossdock.metastore.garbage;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metastore.Garbage;
import java.util.List;

/**
 * The committed {@link io.crossdock.storage.FilePack}s of one directory, which is the key. Later
 * {@link Garbage} waits until they are unpacked, because that can create its files.
 *
 * @param tableIds the tables that have files in the packs
 */
public record PackGroup(List<String> tableIds) {
  public static final Keyspace<PackGroup> KEYSPACE = new Keyspace<>("pack_groups", PackGroup.class);
}

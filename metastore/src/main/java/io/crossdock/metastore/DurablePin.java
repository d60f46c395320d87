package io.crossdock.metastore;

import io.crossdock.metadata.Keyspace;
import java.util.List;

/** The table versions of a job, which stay pinned when its master fails. */
public record DurablePin(List<String> metadataLocations) {
  public static final Keyspace<DurablePin> KEYSPACE =
      new Keyspace<>("snapshot_pins", DurablePin.class);
}

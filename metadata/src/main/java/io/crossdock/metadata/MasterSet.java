package io.crossdock.metadata;

import io.crossdock.rpc.NodeAddress;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The masters that ALTER CLUSTER has chosen. The leader changes Raft's configuration until it has
 * the same names.
 *
 * @param droppedNames never used again, so that an old disk of a dropped master cannot rejoin
 */
public record MasterSet(Map<String, NodeAddress> addresses, Set<String> droppedNames) {
  private static final Keyspace<MasterSet> KEYSPACE = new Keyspace<>("master_set", MasterSet.class);
  private static final String KEY = "set";

  /**
   * Returns the logged set, or the masters of {@code config} before the first change. An address in
   * {@code config} overrides the logged one, so that a master can move.
   */
  public static MasterSet readFrom(MetadataView view, MasterConfig config) {
    MasterSet logged =
        view.get(KEYSPACE, KEY).orElseGet(() -> new MasterSet(config.masters(), Set.of()));
    Map<String, NodeAddress> addresses = new TreeMap<>(logged.addresses);
    addresses.replaceAll(config.masters()::getOrDefault);
    return new MasterSet(addresses, logged.droppedNames);
  }

  /** Returns the log index of the last change; 0 before the first. */
  public static long getVersion(MetadataSnapshot snapshot) {
    return snapshot.getVersion(KEYSPACE.name(), KEY);
  }

  public void writeTo(MetadataTransaction transaction) {
    transaction.put(KEYSPACE, KEY, this);
  }
}

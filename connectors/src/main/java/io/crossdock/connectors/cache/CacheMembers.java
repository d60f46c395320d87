package io.crossdock.connectors.cache;

import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The placement map and the live workers, as this worker knows them. Immutable. */
final class CacheMembers {
  /**
   * What this worker is for a section. A filling replica, or a reader of a shared one, is first.
   */
  enum Role {
    NONE,
    SECOND,
    FIRST
  }

  final String localName;
  final PlacementMap map;

  /** Whether this worker fills over half of its shards, and so gets little of each scan. */
  final boolean isMostlyFilling;

  private final int localIndex;
  private final Map<String, NodeAddress> peerAddressesByName;

  /** {@code peerAddressesByName} lacks {@code localName}. */
  CacheMembers(String localName, Map<String, NodeAddress> peerAddressesByName, PlacementMap map) {
    this.localName = localName;
    this.peerAddressesByName = peerAddressesByName;
    this.map = map;
    localIndex = map.workerNames().indexOf(localName);
    isMostlyFilling =
        2 * map.findFillingShards(localName).streamShards().count()
            > map.findStoredShards(localName).streamShards().count();
  }

  boolean isInMap() {
    return localIndex >= 0;
  }

  Role findRole(Section section) {
    int shard = map.findShard(section.placementHash());
    if (section.isShared()
        || isLocal(map.firstReplicas()[shard])
        || isLocal(map.fillingReplicas()[shard])) {
      return Role.FIRST;
    }
    return isLocal(map.secondReplicas()[shard]) ? Role.SECOND : Role.NONE;
  }

  private boolean isLocal(int workerIndex) {
    return workerIndex != PlacementMap.NONE && workerIndex == localIndex;
  }

  /** Returns the names of the replicas that are live or this worker, the first replica first. */
  List<String> listLiveReplicas(long placementHash) {
    return map.listReplicas(map.findShard(placementHash)).stream()
        .filter(name -> name.equals(localName) || peerAddressesByName.containsKey(name))
        .toList();
  }

  /** Returns the live replicas other than this worker, the first replica first. */
  List<NodeAddress> listPeerReplicas(long placementHash) {
    return map.listReplicas(map.findShard(placementHash)).stream()
        .map(peerAddressesByName::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Like {@link #listPeerReplicas}, with the filling replica. */
  List<NodeAddress> listPeerHolders(long placementHash) {
    int filling = map.fillingReplicas()[map.findShard(placementHash)];
    return Stream.concat(
            listPeerReplicas(placementHash).stream(),
            Stream.ofNullable(
                filling == PlacementMap.NONE
                    ? null
                    : peerAddressesByName.get(map.workerNames().get(filling))))
        .toList();
  }

  /** Requires the name of a live peer. */
  NodeAddress getAddress(String name) {
    return Objects.requireNonNull(peerAddressesByName.get(name));
  }
}

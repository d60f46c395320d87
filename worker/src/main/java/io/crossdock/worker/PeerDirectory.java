package io.crossdock.worker;

import io.crossdock.connectors.cache.ShardStore;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage.WorkerList;
import io.crossdock.protocol.MasterMessage.WorkerListChange;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.BlobStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the masters' worker lists and placement maps to the segment store and the shard store.
 * Each master has its own failure detector.
 */
final class PeerDirectory {
  /** Most jobs end sooner, and the copies would compete with the recovery from the loss. */
  private static final Duration ORPHAN_COPY_DELAY = Duration.ofSeconds(30);

  private final WorkerInfo localWorker;
  private final SegmentStore store;
  private final ShardStore shardStore;
  private final BlobStore blobStore;
  private final Map<Connection, WorkerList> lists = new HashMap<>();

  private final Map<Connection, PlacementMap> maps = new HashMap<>();
  private PlacementMap map = PlacementMap.EMPTY;
  private Map<String, NodeAddress> shardPeers = Map.of();
  private volatile List<NodeAddress> replicaPeers = List.of();

  /** Workers that have left a list and have not joined one since. */
  private final Set<NodeAddress> lostWorkers = new HashSet<>();

  PeerDirectory(
      WorkerInfo localWorker, SegmentStore store, ShardStore shardStore, BlobStore blobStore) {
    this.blobStore = blobStore;
    this.localWorker = localWorker;
    this.store = store;
    this.shardStore = shardStore;
  }

  synchronized void applyChange(Connection master, WorkerListChange change) {
    WorkerList previous = lists.get(master);
    if (previous != null) {
      applyList(master, previous.applyChange(change));
    }
  }

  synchronized void applyList(Connection master, WorkerList list) {
    WorkerList previous = lists.put(master, list);
    Set<WorkerInfo> previousWorkers = previous == null ? Set.of() : Set.copyOf(previous.workers());
    Set<NodeAddress> addresses =
        list.workers().stream().map(WorkerInfo::address).collect(Collectors.toSet());
    for (WorkerInfo worker : previousWorkers) {
      if (!addresses.contains(worker.address())
          && !worker.address().equals(localWorker.address())) {
        lostWorkers.add(worker.address());
        store.getClient().suspectWorker(worker.address());
        store.replicateOrphans(
            worker.address(), id -> AttemptId.findProducer(id).isPresent(), ORPHAN_COPY_DELAY);
      }
    }
    for (WorkerInfo worker : list.workers()) {
      if (!previousWorkers.contains(worker)) {
        lostWorkers.remove(worker.address());
        store.getClient().markAvailable(worker.address());
      }
    }
    // The list of a master that has just started is incomplete, so a peer in any list remains a
    // peer.
    Set<WorkerInfo> peers = new HashSet<>();
    lists.values().forEach(entry -> peers.addAll(entry.workers()));
    lostWorkers.retainAll(peers.stream().map(WorkerInfo::address).collect(Collectors.toSet()));
    peers.removeIf(
        peer -> peer.name().equals(localWorker.name()) || lostWorkers.contains(peer.address()));
    // A draining worker still supplies its shards.
    updateShardPeers(peers);
    lists
        .values()
        .forEach(entry -> peers.removeIf(peer -> entry.drainingNames().contains(peer.name())));
    blobStore.setWorkerCount(peers.size() + 1);
    if (peers.stream()
        .anyMatch(peer -> !peer.failureDomain().equals(localWorker.failureDomain()))) {
      peers.removeIf(peer -> peer.failureDomain().equals(localWorker.failureDomain()));
    }
    replicaPeers = peers.stream().map(WorkerInfo::address).distinct().toList();
    store.setPeers(Set.copyOf(replicaPeers));
  }

  /** Returns the workers that may hold a copy of this worker's data. */
  List<NodeAddress> listReplicaPeers() {
    return replicaPeers;
  }

  /** Includes this worker. */
  synchronized List<NodeAddress> listLiveWorkers() {
    return Stream.concat(Stream.of(localWorker.address()), shardPeers.values().stream()).toList();
  }

  /** Two masters can list different incarnations of a worker. */
  private void updateShardPeers(Set<WorkerInfo> peers) {
    shardPeers =
        peers.stream()
            .sorted(WorkerInfo.INCARNATION_ORDER)
            .collect(Collectors.toMap(WorkerInfo::name, WorkerInfo::address, (_, later) -> later));
    shardStore.setPlacement(map, shardPeers);
  }

  /** Only connected masters count, because the versions of a restored cluster start again. */
  synchronized void applyMap(Connection master, PlacementMap masterMap) {
    maps.put(master, masterMap);
    map = maps.values().stream().max(Comparator.comparingLong(PlacementMap::version)).orElseThrow();
    shardStore.setPlacement(map, shardPeers);
  }

  /**
   * Returns whether each shard of this draining worker has a replica that stays and has copied its
   * read pages, or whether no master or worker is left to arrange that.
   */
  synchronized boolean tryHandOffShards() {
    Set<String> stayingNames = new HashSet<>(map.workerNames());
    stayingNames.retainAll(shardPeers.keySet());
    lists.values().forEach(list -> stayingNames.removeAll(list.drainingNames()));
    return lists.isEmpty()
        || stayingNames.isEmpty()
        || (map.findStoredShards(localWorker.name())
                .streamShards()
                .allMatch(shard -> map.findReplica(shard, stayingNames::contains) != null)
            && shardStore.tryHandOffShards(stayingNames));
  }

  synchronized void removeMaster(Connection master) {
    lists.remove(master);
    maps.remove(master);
  }
}

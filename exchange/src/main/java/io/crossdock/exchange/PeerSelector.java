package io.crossdock.exchange;

import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.VectorHasher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers that receive this worker's replicas. Thread-safe.
 *
 * <p>It uses a few peers, so that connections stay few while the load after a loss still spreads.
 * Among them it takes the one with the fewest queued bytes, which avoids a slow peer.
 */
final class PeerSelector {
  private static final int PEER_COUNT = 3;
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(10);

  private final NodeAddress localAddress;
  private final Map<NodeAddress, Long> queuedBytes = new HashMap<>();
  private final Map<NodeAddress, Long> failedAtNanos = new HashMap<>();
  private List<NodeAddress> candidates = List.of();
  private Set<NodeAddress> candidateSet = Set.of();
  private int rotation;

  PeerSelector(NodeAddress localAddress) {
    this.localAddress = localAddress;
  }

  /**
   * Ranks {@code peers} by a hash of both addresses, so that each worker prefers different ones.
   */
  synchronized void setCandidates(Collection<NodeAddress> peers) {
    candidateSet = Set.copyOf(peers);
    candidates =
        peers.stream()
            .sorted(
                Comparator.comparingLong(
                    peer -> VectorHasher.combineHash(localAddress.hashCode(), peer.hashCode())))
            .toList();
  }

  synchronized boolean isCandidate(NodeAddress peer) {
    return candidateSet.contains(peer);
  }

  synchronized boolean isUsable(NodeAddress peer) {
    failedAtNanos.values().removeIf(nanos -> System.nanoTime() - nanos > FAILURE_BACKOFF.toNanos());
    return isCandidate(peer) && !failedAtNanos.containsKey(peer);
  }

  /** Returns the peer for the next replica, one that has failed recently only if all have. */
  synchronized @Nullable NodeAddress selectPeer() {
    List<NodeAddress> peers =
        new ArrayList<>(candidates.stream().filter(this::isUsable).limit(PEER_COUNT).toList());
    if (peers.isEmpty()) {
      peers.addAll(candidates);
    }
    Collections.rotate(peers, rotation++);
    return peers.stream()
        .min(Comparator.comparingLong(peer -> queuedBytes.getOrDefault(peer, 0L)))
        .orElse(null);
  }

  synchronized void addQueuedBytes(NodeAddress peer, long byteCount) {
    queuedBytes.merge(peer, byteCount, (total, added) -> total + added == 0 ? null : total + added);
  }

  synchronized void recordFailure(NodeAddress peer) {
    failedAtNanos.put(peer, System.nanoTime());
  }
}

package io.crossdock.connectors.cache;

import io.crossdock.connectors.cache.CacheMessage.CopyShards;
import io.crossdock.connectors.cache.CacheMessage.WriteReply;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes the other holders of a draining worker's shards copy the pages that scans have read. The
 * map does not show whether they have them, because copies are postponed while queries run.
 * Thread-safe.
 */
final class ShardHandoff {
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);

  private record Transfer(NodeAddress recipient, ShardSet shards) {}

  private final Transport transport;
  private final Map<Transfer, CompletableFuture<Boolean>> results = new HashMap<>();

  ShardHandoff(Transport transport) {
    this.transport = transport;
  }

  /** See {@link ShardStore#tryHandOffShards}. */
  synchronized boolean tryHandOffShards(CacheMembers members, Set<String> stayingNames) {
    results.values().removeIf(result -> !result.getNow(true));
    ShardSet storedShards = members.map.findStoredShards(members.localName);
    boolean isComplete = true;
    for (String name : stayingNames) {
      ShardSet shards =
          ShardSet.of(
              members.map.getShardCount(),
              members.map.findStoredShards(name).streamShards().filter(storedShards::containsHash));
      if (shards.streamShards().findAny().isPresent()) {
        isComplete &=
            results
                .computeIfAbsent(new Transfer(members.getAddress(name), shards), this::requestCopy)
                .getNow(false);
      }
    }
    return isComplete;
  }

  private CompletableFuture<Boolean> requestCopy(Transfer transfer) {
    return transport
        .getConnection(transfer.recipient())
        .request(Lane.BATCH, new CopyShards(transfer.shards()), WriteReply.class, REPLY_TIMEOUT)
        .handle((response, failure) -> failure == null && response.message().isStored());
  }
}

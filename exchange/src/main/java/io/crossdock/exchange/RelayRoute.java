package io.crossdock.exchange;

import com.google.common.hash.Hashing;
import io.crossdock.rpc.NodeAddress;
import java.util.List;

/**
 * The workers through which a group of readers fetches one input. See {@link SegmentRelay}.
 *
 * @param firstPartition with {@code endPartition} (exclusive), the partitions of the whole group
 * @param timeoutMillis the wait for a relay, after which a reader asks the holders itself
 */
public record RelayRoute(
    List<NodeAddress> relays, int firstPartition, int endPartition, int timeoutMillis) {
  /** A holder has the same relay in every query, so that few connections are in use. */
  NodeAddress selectRelay(NodeAddress holder) {
    int hash =
        Hashing.murmur3_32_fixed()
            .hashInt(holder.host().hashCode() * 65_537 + holder.port())
            .asInt();
    return relays.contains(holder) ? holder : relays.get(Math.floorMod(hash, relays.size()));
  }
}

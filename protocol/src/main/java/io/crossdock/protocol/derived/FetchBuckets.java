package io.crossdock.protocol.derived;

import io.crossdock.rpc.NodeAddress;
import java.util.List;

/**
 * Asks a worker to copy buckets of a part from other workers. A request, answered by itself. A
 * bucket that the worker has only changes its role.
 */
public record FetchBuckets(String partId, List<Source> sources) {
  /**
   * {@code isReplica} is true if queries should read the bucket only after the loss of its owner.
   */
  public record Source(int bucket, NodeAddress holder, boolean isReplica) {}
}

package io.crossdock.scheduler.membership;

import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NodeAddress;

/**
 * One registration of a worker with this master. After a restart or a false suspicion the worker is
 * lost and joins again as another instance.
 */
public record LiveWorker(
    String name,
    long incarnation,
    NodeAddress address,
    String failureDomain,
    int coreCount,
    long memoryBytes,
    Connection connection) {}

package io.crossdock.protocol;

import io.crossdock.rpc.NodeAddress;

/**
 * One worker process.
 *
 * @param incarnation greater than that of every earlier process with this name
 * @param failureDomain replicas are placed on workers with a different value
 */
public record WorkerInfo(
    String name,
    long incarnation,
    NodeAddress address,
    String failureDomain,
    int coreCount,
    long memoryBytes) {}

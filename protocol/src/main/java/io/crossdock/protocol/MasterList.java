package io.crossdock.protocol;

import io.crossdock.rpc.NodeAddress;
import java.util.List;

/**
 * Tells a worker the masters to register with, once ALTER CLUSTER has changed them. One-way.
 *
 * @param version the log index of the change; a lagging master sends a lower one
 */
public record MasterList(long version, List<NodeAddress> addresses) {}

package io.crossdock.rpc;

/**
 * Settings of a {@link NettyTransport}.
 *
 * @param address the host to bind and to advertise, and the port; port 0 selects a free port
 * @param nodeSecret the secret that all nodes of the cluster share
 */
public record TransportConfig(NodeAddress address, String nodeSecret, int eventLoopCount) {
  public TransportConfig {
    if (nodeSecret.isEmpty()) {
      throw new IllegalArgumentException("nodeSecret is empty");
    }
  }

  @Override
  public String toString() {
    return "TransportConfig[address=%s, eventLoopCount=%d]".formatted(address, eventLoopCount);
  }
}

package io.crossdock.rpc;

import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@link NettyTransport}.
 *
 * @param address the host to bind and to advertise, and the port; port 0 selects a free port
 * @param nodeSecret the secret that all nodes of the cluster share
 * @param tlsContext if not null, all connections use TLS. The initiator verifies the certificate
 *     against the host that it connects to, and the node secret authenticates the initiator
 */
public record TransportConfig(
    NodeAddress address, String nodeSecret, int eventLoopCount, @Nullable SSLContext tlsContext) {
  public TransportConfig {
    if (nodeSecret.isEmpty()) {
      throw new IllegalArgumentException("nodeSecret is empty");
    }
  }

  /** Creates the settings of a transport without TLS. */
  public TransportConfig(NodeAddress address, String nodeSecret, int eventLoopCount) {
    this(address, nodeSecret, eventLoopCount, null);
  }

  @Override
  public String toString() {
    return "TransportConfig[address=%s, eventLoopCount=%d]".formatted(address, eventLoopCount);
  }
}

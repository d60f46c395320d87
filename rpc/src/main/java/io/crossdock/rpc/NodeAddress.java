package io.crossdock.rpc;

/** The host and port on which a node accepts connections from other nodes. */
public record NodeAddress(String host, int port) {
  /** Parses {@code host:port}. */
  public static NodeAddress parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    if (separatorIndex <= 0 || !text.substring(separatorIndex + 1).matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("node address '%s' is not host:port".formatted(text));
    }
    return new NodeAddress(
        text.substring(0, separatorIndex), Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  /** Returns whether traffic to {@code other} passes a network, where each byte has a cost. */
  public boolean isRemoteFrom(NodeAddress other) {
    return !host.equals(other.host);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}

package io.crossdock.cli.cluster;

/** The listening ports of a local cluster, as offsets from its base port. */
enum Endpoint {
  SQL(NodeRole.MASTER, 0),
  HTTP(NodeRole.MASTER, 10),
  MASTER_RPC(NodeRole.MASTER, 20),
  KAFKA(NodeRole.BROKER, 40),
  KAFKA_CONTROLLER(NodeRole.BROKER, 50),
  S3(NodeRole.BLOB_STORE, 60),
  GARAGE_RPC(NodeRole.BLOB_STORE, 65),
  WORKER_RPC(NodeRole.WORKER, 70);

  /** The number of masters or brokers that fit between two offsets. */
  static final int MAX_NODES_PER_RANGE = 10;

  private final NodeRole role;
  private final int portOffset;

  Endpoint(NodeRole role, int portOffset) {
    this.role = role;
    this.portOffset = portOffset;
  }

  NodeRole getRole() {
    return role;
  }

  int getPortOffset() {
    return portOffset;
  }
}

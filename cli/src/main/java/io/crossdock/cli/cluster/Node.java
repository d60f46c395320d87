package io.crossdock.cli.cluster;

/** One process of a local cluster. {@code number} starts at 1 within each role. */
record Node(NodeRole role, int number) {
  String getName() {
    return role.getLabel() + "-" + number;
  }
}

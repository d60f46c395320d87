package io.crossdock.cli.cluster;

/** The kinds of process in a local cluster, in the order in which they are stopped. */
enum NodeRole {
  MASTER("master"),
  WORKER("worker"),
  BROKER("broker"),
  BLOB_STORE("blob-store");

  private final String label;

  NodeRole(String label) {
    this.label = label;
  }

  String getLabel() {
    return label;
  }
}

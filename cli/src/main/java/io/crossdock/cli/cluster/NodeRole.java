package io.crossdock.cli.cluster;

import io.crossdock.cli.command.CommandException;
import java.util.Arrays;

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

  static NodeRole parseLabel(String label) {
    return Arrays.stream(values())
        .filter(role -> role.label.equals(label))
        .findFirst()
        .orElseThrow(() ->
            new CommandException(
                "unknown role '%s'; the roles are master, worker, broker and blob-store"
                    .formatted(label)));
  }

  String getLabel() {
    return label;
  }
}

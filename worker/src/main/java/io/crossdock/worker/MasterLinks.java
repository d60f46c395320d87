package io.crossdock.worker;

import io.crossdock.protocol.MasterList;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * This worker's link to each master, from its configuration and then from each {@link MasterList}.
 * Thread-safe.
 */
final class MasterLinks implements AutoCloseable {
  private final Function<NodeAddress, MasterLink> linkFactory;
  private final Map<NodeAddress, MasterLink> links = new ConcurrentHashMap<>();
  private long version = -1;

  MasterLinks(Function<NodeAddress, MasterLink> linkFactory) {
    this.linkFactory = linkFactory;
  }

  synchronized void applyList(MasterList list) {
    if (list.version() <= version) {
      return;
    }
    version = list.version();
    links.forEach((address, link) -> {
      if (!list.addresses().contains(address)) {
        links.remove(address);
        link.close();
      }
    });
    for (NodeAddress address : list.addresses()) {
      if (!links.containsKey(address)) {
        links.computeIfAbsent(address, linkFactory).connect();
      }
    }
  }

  void markAccepted(Connection master) {
    links.values().forEach(link -> link.markAccepted(master));
  }

  List<Connection> listAcceptedConnections() {
    return links.values().stream()
        .map(MasterLink::getAcceptedConnection)
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public void close() {
    applyList(new MasterList(Long.MAX_VALUE, List.of()));
  }
}

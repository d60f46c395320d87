package io.crossdock.streaming.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The pairs of workers between which a job's channels could not connect. Thread-safe. */
public final class BrokenLinks {
  /** Only a deployment shows whether a link works again, and a failed one costs seconds. */
  private static final Duration AVOIDANCE_PERIOD = Duration.ofMinutes(5);

  private final Map<Set<NodeAddress>, Long> endMillisByLink = new HashMap<>();

  public synchronized void addLink(NodeAddress sender, NodeAddress receiver, long nowMillis) {
    if (!sender.equals(receiver)) {
      endMillisByLink.put(Set.of(sender, receiver), nowMillis + AVOIDANCE_PERIOD.toMillis());
    }
  }

  /** The links of a new process failed because the previous one had exited. */
  public synchronized void removeLinks(NodeAddress worker) {
    endMillisByLink.keySet().removeIf(link -> link.contains(worker));
  }

  /**
   * Removes the worker with the most broken links until none has one, which leaves at least one.
   */
  public synchronized List<NodeAddress> selectConnectedWorkers(
      List<NodeAddress> workers, long nowMillis) {
    endMillisByLink.values().removeIf(endMillis -> endMillis <= nowMillis);
    Set<NodeAddress> remaining = new LinkedHashSet<>(workers);
    while (true) {
      Multiset<NodeAddress> ends = HashMultiset.create();
      endMillisByLink.keySet().stream().filter(remaining::containsAll).forEach(ends::addAll);
      if (ends.isEmpty()) {
        return List.copyOf(remaining);
      }
      remaining.remove(
          Collections.max(
              ends.elementSet(),
              Comparator.<NodeAddress>comparingInt(ends::count)
                  .thenComparing(NodeAddress::toString)));
    }
  }
}

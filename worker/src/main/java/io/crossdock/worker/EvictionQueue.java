package io.crossdock.worker;

import io.crossdock.protocol.EvictFiles;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies evictions outside the RPC event loop, which also carries the heartbeats. An eviction
 * scans whole caches, so all messages that arrive during one become the next. Thread-safe.
 */
final class EvictionQueue {
  private static final Logger LOG = LoggerFactory.getLogger(EvictionQueue.class);

  private final Consumer<EvictFiles> evictor;
  private Set<String> pendingLocations = new HashSet<>();
  private boolean isPendingIncomplete;
  private boolean isDraining;

  EvictionQueue(Consumer<EvictFiles> evictor) {
    this.evictor = evictor;
  }

  /** Never blocks. */
  synchronized void addMessage(EvictFiles message) {
    pendingLocations.addAll(message.locations());
    isPendingIncomplete |= message.isIncomplete();
    if (!isDraining) {
      isDraining = true;
      Thread.ofVirtual().name("cache-eviction").start(this::drainMessages);
    }
  }

  private void drainMessages() {
    while (true) {
      EvictFiles merged;
      synchronized (this) {
        if (pendingLocations.isEmpty() && !isPendingIncomplete) {
          isDraining = false;
          return;
        }
        merged = new EvictFiles(List.copyOf(pendingLocations), isPendingIncomplete);
        pendingLocations = new HashSet<>();
        isPendingIncomplete = false;
      }
      try {
        evictor.accept(merged);
      } catch (RuntimeException failure) {
        LOG.warn("The eviction of {} deleted locations failed", merged.locations().size(), failure);
      }
    }
  }
}

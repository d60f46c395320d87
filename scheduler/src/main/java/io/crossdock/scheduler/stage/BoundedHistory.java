package io.crossdock.scheduler.stage;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The latest {@code capacity} entries, and up to 1,000 older ones that match {@code isRetained}, so
 * that frequent entries do not evict rare ones. Not thread-safe.
 */
public final class BoundedHistory<T> {
  private static final int MAX_RETAINED_COUNT = 1000;

  private final int capacity;
  private final Predicate<T> isRetained;
  private final Queue<T> latestEntries = new ArrayDeque<>();
  private final Queue<T> retainedEntries = EvictingQueue.create(MAX_RETAINED_COUNT);

  public BoundedHistory(int capacity, Predicate<T> isRetained) {
    this.capacity = capacity;
    this.isRetained = isRetained;
  }

  public void addEntry(T entry) {
    latestEntries.add(entry);
    if (latestEntries.size() > capacity) {
      T evicted = latestEntries.remove();
      if (isRetained.test(evicted)) {
        retainedEntries.add(evicted);
      }
    }
  }

  /** Returns the entries, oldest first. */
  public List<T> listEntries() {
    return Stream.concat(retainedEntries.stream(), latestEntries.stream()).toList();
  }
}

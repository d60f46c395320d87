package io.crossdock.storage;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A sum since the start of the process, as shown in {@code system.worker_counters}. Thread-safe.
 */
public final class Counter {
  private static final Map<String, Counter> COUNTERS = new ConcurrentHashMap<>();

  private final LongAdder sum = new LongAdder();

  private Counter() {}

  /** Returns the counter of {@code name}, which ends with its unit. */
  public static Counter forName(String name) {
    return COUNTERS.computeIfAbsent(name, _ -> new Counter());
  }

  public static Map<String, Long> readValues() {
    Map<String, Long> values = new TreeMap<>();
    COUNTERS.forEach((name, counter) -> values.put(name, counter.sum.sum()));
    return values;
  }

  public void add(long amount) {
    sum.add(amount);
  }
}

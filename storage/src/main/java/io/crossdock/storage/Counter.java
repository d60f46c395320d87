package io.crossdock.storage;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * A sum since the start of the process, as shown in {@code system.worker_counters}. Thread-safe.
 */
public final class Counter {
  private static final Map<String, Counter> COUNTERS = new ConcurrentHashMap<>();
  private static final List<Supplier<Map<String, Long>>> SOURCES = new CopyOnWriteArrayList<>();

  private final LongAdder sum = new LongAdder();

  private Counter() {}

  /** Returns the counter of {@code name}, which ends with its unit. */
  public static Counter forName(String name) {
    return COUNTERS.computeIfAbsent(name, _ -> new Counter());
  }

  /** Adds sums that the operating system keeps. {@link #readValues} calls {@code source}. */
  public static void addSource(Supplier<Map<String, Long>> source) {
    SOURCES.add(source);
  }

  public static Map<String, Long> readValues() {
    Map<String, Long> values = new TreeMap<>();
    COUNTERS.forEach((name, counter) -> values.put(name, counter.sum.sum()));
    SOURCES.forEach(source -> values.putAll(source.get()));
    return values;
  }

  public void add(long amount) {
    sum.add(amount);
  }
}

package io.crossdock.catalog;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Overlaps blocking blob store requests. */
public final class ConcurrentCalls {
  private static final int MAX_CONCURRENCY = 16;

  private ConcurrentCalls() {}

  /** Applies {@code function} on virtual threads, and returns the results in input order. */
  public static <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> function) {
    return inputs.size() <= 1
        ? inputs.stream().map(function).toList()
        : inputs.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENCY, function)).toList();
  }
}

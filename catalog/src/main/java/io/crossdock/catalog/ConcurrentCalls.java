package io.crossdock.catalog;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Overlaps blocking blob store requests. */
public final class ConcurrentCalls {
  static final int MAX_CONCURRENCY = 16;

  private ConcurrentCalls() {}

  /** Applies {@code function} on virtual threads, and returns the results in input order. */
  public static <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> function) {
    return mapLazily(inputs, function).toList();
  }

  /** Like {@link #mapAll}, but holds only the few results that have not been consumed. */
  static <T, R> Stream<R> mapLazily(Collection<T> inputs, Function<T, R> function) {
    return inputs.size() <= 1
        ? inputs.stream().map(function)
        : inputs.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENCY, function));
  }
}

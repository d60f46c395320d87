package io.crossdock.bench.data;

import io.crossdock.bench.runtime.BenchmarkException;
import java.util.List;
import java.util.stream.IntStream;

/** One machine's share of a list of work items. {@code index} starts at 0. */
public record Shard(int index, int count) {
  public static final Shard ALL = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new BenchmarkException(
          "--shard-index %d is not below --shard-count %d".formatted(index, count));
    }
  }

  public <T> List<T> selectItems(List<T> items) {
    return IntStream.range(0, items.size())
        .filter(i -> i % count == index)
        .mapToObj(items::get)
        .toList();
  }
}

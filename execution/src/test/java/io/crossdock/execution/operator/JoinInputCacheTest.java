package io.crossdock.execution.operator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JoinInputCacheTest {
  private record TextKey(String name) implements JoinInputCache.Key<String> {

    @Override
    public Class<String> getValueType() {
      return String.class;
    }
  }

  private long nowNanos;
  private final List<TextKey> keys = new ArrayList<>();
  private final MemoryPool pool = new MemoryPool(1200);
  private final JoinInputCache cache =
      new JoinInputCache(
          pool,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void evictsTheLeastRecentlyUsedEntry() {
    TextKey first = putEntry("first");
    putEntry("second");

    putEntry("third");

    assertThat(listValues()).containsExactlyInAnyOrder("first", "second", "third");
    requireNonNull(cache.acquireValue(first)).close();
    putEntry("fourth");
    assertThat(listValues()).containsExactlyInAnyOrder("first", "third", "fourth");
    assertThat(pool.getUsedBytes(MemoryClass.CACHE)).isEqualTo(300);
  }

  @Test
  void yieldsToATaskAllEntriesWithoutALease() {
    TextKey leasedKey = putEntry("leased");
    putEntry("unused");
    try (JoinInputCache.Lease<String> lease = requireNonNull(cache.acquireValue(leasedKey));
        MemoryReservation task = pool.createReservation(MemoryClass.BATCH)) {
      assertThat(task.tryResize(1200)).isTrue();
      assertThat(listValues()).containsExactly(lease.value());
      assertThat(pool.getUsedBytes(MemoryClass.CACHE)).isEqualTo(100);
    }
  }

  @Test
  void evictsIdleEntries() {
    putEntry("old");
    nowNanos = Duration.ofMinutes(31).toNanos();
    putEntry("recent");
    cache.evictIdleEntries();
    assertThat(listValues()).containsExactly("recent");
  }

  private TextKey putEntry(String name) {
    TextKey key = new TextKey(name);
    keys.add(key);
    cache.putValue(key, name, 100);
    return key;
  }

  private Collection<String> listValues() {
    List<String> values = new ArrayList<>();
    for (TextKey key : keys) {
      try (JoinInputCache.Lease<String> lease = cache.acquireValue(key)) {
        if (lease != null) {
          values.add(lease.value());
        }
      }
    }
    return values;
  }
}

package io.crossdock.execution.operator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.time.Duration;
import java.util.Collection;
import org.junit.jupiter.api.Test;

final class JoinInputCacheTest {
  private record TextKey(String name, JoinInputCache.Kind kind)
      implements JoinInputCache.Key<String> {
    @Override
    public JoinInputCache.Kind getKind() {
      return kind;
    }

    @Override
    public Class<String> getValueType() {
      return String.class;
    }
  }

  private long nowNanos;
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
  void evictsHashTablesFirstAndNeverAPartitionForAHashTable() {
    TextKey first = putEntry("first", JoinInputCache.Kind.PARTITION);
    putEntry("second", JoinInputCache.Kind.PARTITION);
    putEntry("table", JoinInputCache.Kind.HASH_TABLE);
    putEntry("third", JoinInputCache.Kind.PARTITION);
    putEntry("refused table", JoinInputCache.Kind.HASH_TABLE);
    assertThat(listValues()).containsExactlyInAnyOrder("first", "second", "third");
    requireNonNull(cache.acquireValue(first)).close();
    putEntry("fourth", JoinInputCache.Kind.PARTITION);
    assertThat(listValues()).containsExactlyInAnyOrder("first", "third", "fourth");
    assertThat(pool.getUsedBytes(MemoryClass.CACHE)).isEqualTo(300);
  }

  @Test
  void yieldsToATaskAllEntriesWithoutALease() {
    TextKey leasedKey = putEntry("leased", JoinInputCache.Kind.PARTITION);
    putEntry("unused", JoinInputCache.Kind.PARTITION);
    try (JoinInputCache.Lease<String> lease = requireNonNull(cache.acquireValue(leasedKey));
        MemoryReservation task = pool.createReservation(MemoryClass.BATCH)) {
      assertThat(task.tryResize(1200)).isTrue();
      assertThat(listValues()).containsExactly(lease.value());
      assertThat(pool.getUsedBytes(MemoryClass.CACHE)).isEqualTo(100);
    }
  }

  @Test
  void replacesOnlyAValueThatIsStillCached() {
    cache.replaceValue(putEntry("unsorted", JoinInputCache.Kind.PARTITION), "sorted", 70);
    cache.replaceValue(new TextKey("evicted", JoinInputCache.Kind.PARTITION), "ignored", 70);
    assertThat(listValues()).containsExactly("sorted");
    assertThat(pool.getUsedBytes(MemoryClass.CACHE)).isEqualTo(70);
  }

  @Test
  void evictsIdleEntries() {
    putEntry("old", JoinInputCache.Kind.PARTITION);
    nowNanos = Duration.ofMinutes(31).toNanos();
    putEntry("recent", JoinInputCache.Kind.PARTITION);
    cache.evictIdleEntries();
    assertThat(listValues()).containsExactly("recent");
  }

  private TextKey putEntry(String name, JoinInputCache.Kind kind) {
    TextKey key = new TextKey(name, kind);
    cache.putValue(key, name, 100);
    return key;
  }

  private Collection<String> listValues() {
    return cache.listValues(TextKey.class).values();
  }
}

package io.crossdock.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.testing.TestContext;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PageValueCacheTest {
  private static final long POOL_BYTES = 64 << 20;

  /** Leaves each cache a minimum limit of 1 MiB. */
  private static final int CACHE_COUNT = 96;

  private final TestContext context = new TestContext(POOL_BYTES, 1 << 20);
  private final PageValueCache cache = new PageValueCache(context, CACHE_COUNT);
  private final LongVector pageValues = new LongVector(DataType.BIGINT);

  @BeforeEach
  void fillPage() {
    LongStream.range(0, 8192).forEach(pageValues::appendLong);
  }

  @AfterEach
  void closeCache() {
    cache.close();
    context.assertReleased();
  }

  @Test
  void growsOnlyWhenEvictedPagesAreReadAgain() {
    readPages(100);
    assertThat(cache.findValues(0)).isNull();

    readPages(100);
    assertThat(readPages(100)).isZero();
  }

  @Test
  void staysWithinThePool() {
    readPages(2000);
    readPages(2000);

    assertThat(readPages(2000)).isGreaterThan(1000);
  }

  @Test
  void releasesRevokedMemoryOnALookup() {
    readPages(100);
    readPages(100);

    try (MemoryReservation reservation = context.createReservation()) {
      CompletableFuture<Void> request = reservation.resizeAsync(POOL_BYTES - (2 << 20));
      assertThat(request).isNotDone();
      assertThat(cache.findValues(0)).isNull();
      request.join();
    }
  }

  /** Returns the number of cache misses. */
  private int readPages(int pageCount) {
    int missCount = 0;
    for (int page = 0; page < pageCount; page++) {
      if (cache.findValues(page) == null) {
        cache.addValues(page, pageValues);
        missCount++;
      }
    }
    return missCount;
  }
}

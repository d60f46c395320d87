package io.crossdock.vector.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.vector.QueryException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MEGABYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool(100 * MEGABYTE);

  private MemoryReservation createRevocable(MemoryClass memoryClass, long megabytes) {
    MemoryReservation reservation = pool.createReservation(memoryClass);
    assertThat(reservation.tryResize(megabytes * MEGABYTE)).isTrue();
    reservation.setRevocationListener(() -> {});
    return reservation;
  }

  @Test
  void evictsCacheBeforeRevoking() {
    MemoryReservation cache = pool.createReservation(MemoryClass.CACHE);
    pool.addEvictor(byteCount -> cache.forceResize(cache.getSizeBytes() - byteCount));
    MemoryReservation batch = createRevocable(MemoryClass.BATCH, 40);
    assertThat(cache.tryResize(61 * MEGABYTE)).isFalse();
    assertThat(cache.tryResize(60 * MEGABYTE)).isTrue();
    createRevocable(MemoryClass.INTERACTIVE, 50);
    assertThat(cache.getSizeBytes()).isEqualTo(10 * MEGABYTE);
    assertThat(batch.isRevocationRequested()).isFalse();
  }

  @Test
  void revokesOnlyLowerClassesLargestFirst() {
    MemoryReservation smallBatch = createRevocable(MemoryClass.BATCH, 10);
    MemoryReservation largeBatch = createRevocable(MemoryClass.BATCH, 60);
    MemoryReservation query = createRevocable(MemoryClass.INTERACTIVE, 10);
    assertThat(smallBatch.tryResize(16 * MEGABYTE)).isFalse();
    assertThat(query.tryResize(18 * MEGABYTE)).isTrue();
    assertThat(
            Stream.of(smallBatch, largeBatch, query).map(MemoryReservation::isRevocationRequested))
        .containsExactly(false, true, false);
    largeBatch.forceResize(0);
    assertThat(largeBatch.isRevocationRequested()).isFalse();
  }

  @Test
  void revocableReservationLeavesAsMuchAsItHolds() {
    pool.createReservation(MemoryClass.STREAM).forceResize(20 * MEGABYTE);
    MemoryReservation sort = createRevocable(MemoryClass.INTERACTIVE, 1);
    assertThat(sort.tryResize(40 * MEGABYTE)).isTrue();
    assertThat(sort.tryResize(41 * MEGABYTE)).isFalse();
  }

  @Test
  void grantsWaitingRequestAfterRelease() {
    MemoryReservation query = createRevocable(MemoryClass.INTERACTIVE, 90);
    CompletableFuture<Void> request =
        pool.createReservation(MemoryClass.BATCH).resizeAsync(50 * MEGABYTE);
    assertThat(request).isNotDone();
    assertThat(query.isRevocationRequested()).isTrue();
    query.close();
    assertThat(request).isCompleted();
    assertThat(pool.getUsedBytes()).isEqualTo(50 * MEGABYTE);
  }

  @Test
  void refusesRequestAboveCapacity() {
    assertThatThrownBy(
            () -> pool.createReservation(MemoryClass.STREAM).resizeAsync(101 * MEGABYTE).join())
        .hasCauseInstanceOf(QueryException.class);
  }
}

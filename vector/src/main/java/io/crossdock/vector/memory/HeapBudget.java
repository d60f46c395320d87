package io.crossdock.vector.memory;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Admits short activities in arrival order, so that the sum of their estimated allocations stays
 * within a capacity. A reservation expires, so one that is slow or blocked delays the others for a
 * bounded time; {@link HeapGuard} then protects the heap alone. Thread-safe.
 */
public final class HeapBudget {
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** A part of the capacity. Closing it again has no effect. */
  public static final class Reservation implements AutoCloseable {
    private final long byteCount;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    private Reservation(long byteCount) {
      this.byteCount = byteCount;
    }

    @Override
    public void close() {
      release.complete(true);
    }
  }

  private final long capacityBytes;
  private final long minReservedBytes;
  private final Duration maxDuration;
  private final Queue<Reservation> waiters = new ArrayDeque<>();
  private long reservedBytes;

  /** A request for less than {@code minReservedBytes} neither waits nor counts. */
  public HeapBudget(long capacityBytes, long minReservedBytes, Duration maxDuration) {
    this.capacityBytes = capacityBytes;
    this.minReservedBytes = minReservedBytes;
    this.maxDuration = maxDuration;
  }

  /**
   * Blocks until {@code byteCount} bytes, or else the whole capacity, are free.
   *
   * @param cancellationCheck ends the wait by throwing
   */
  public Reservation reserveBytes(long byteCount, Runnable cancellationCheck) {
    Reservation reservation = new Reservation(Math.min(byteCount, capacityBytes));
    if (byteCount < minReservedBytes) {
      return reservation;
    }
    var _ = reservation.release.thenRun(() -> removeReservation(reservation));
    addWaiter(reservation);
    try {
      while (!reservation
          .admission
          .copy()
          .completeOnTimeout(false, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          .join()) {
        cancellationCheck.run();
      }
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
    var _ =
        reservation.release.completeOnTimeout(true, maxDuration.toMillis(), TimeUnit.MILLISECONDS);
    return reservation;
  }

  private synchronized void addWaiter(Reservation reservation) {
    waiters.add(reservation);
    admitWaiters();
  }

  private synchronized void removeReservation(Reservation reservation) {
    if (!waiters.remove(reservation)) {
      reservedBytes -= reservation.byteCount;
    }
    admitWaiters();
  }

  private void admitWaiters() {
    while (!waiters.isEmpty() && reservedBytes + waiters.element().byteCount <= capacityBytes) {
      Reservation next = waiters.remove();
      reservedBytes += next.byteCount;
      next.admission.complete(true);
    }
  }
}

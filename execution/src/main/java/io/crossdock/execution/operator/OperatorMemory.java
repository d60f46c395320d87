package io.crossdock.execution.operator;

import io.crossdock.vector.memory.MemoryReservation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one operator. It reserves in steps, so that most batches do not take the pool's
 * lock.
 */
public final class OperatorMemory implements AutoCloseable {
  private static final int OVERDRAFT_FACTOR = 8;

  private final MemoryReservation reservation;
  private final long guaranteedBytes;
  private final long limitBytes;
  private @Nullable CompletableFuture<Void> pendingRequest;

  public OperatorMemory(OperatorContext context) {
    this(context.createReservation(), context);
  }

  public OperatorMemory(MemoryReservation reservation, OperatorContext context) {
    this.reservation = reservation;
    guaranteedBytes = context.getGuaranteedBytes();
    limitBytes = context.getEvaluationContext().operatorMemoryBytes();
  }

  /** Declares whether the operator spills when {@link #tryReserve} reports a revocation. */
  public void setRevocable(boolean isRevocable) {
    reservation.setRevocationListener(isRevocable ? () -> {} : null);
  }

  /**
   * Resizes the reservation, or returns false if the operator should spill. Never fails up to the
   * guaranteed size, unless the job has a lower limit.
   */
  public boolean tryReserve(long byteCount) {
    long currentBytes = reservation.getSizeBytes();
    if ((limitBytes > 0 && byteCount > limitBytes)
        || (byteCount > guaranteedBytes && reservation.isRevocationRequested())) {
      return false;
    }
    if (byteCount <= currentBytes && byteCount >= currentBytes / 2) {
      return true;
    }
    if (byteCount <= guaranteedBytes) {
      reservation.forceResize(byteCount + byteCount / 4);
      return true;
    }
    return reservation.tryResize(byteCount + byteCount / 16);
  }

  /** Records memory that is already allocated and that the operator will not grow further. */
  public void forceReserve(long byteCount) {
    reservation.forceResize(byteCount);
  }

  /**
   * Reserves memory that cannot be spilled. The operator then waits for {@link #getBlockingFuture},
   * which can fail with SQLSTATE 53200.
   */
  public void requireBytes(long byteCount) {
    if (getBlockingFuture() != null || tryReserve(byteCount)) {
      return;
    }
    // Waiting for a modest amount could deadlock on memory that the same task holds.
    if (byteCount <= OVERDRAFT_FACTOR * guaranteedBytes) {
      reservation.forceResize(byteCount);
    } else {
      pendingRequest = reservation.resizeAsync(byteCount);
    }
  }

  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (pendingRequest != null && pendingRequest.state() == Future.State.SUCCESS) {
      pendingRequest = null;
    }
    return pendingRequest;
  }

  @Override
  public void close() {
    reservation.close();
  }
}

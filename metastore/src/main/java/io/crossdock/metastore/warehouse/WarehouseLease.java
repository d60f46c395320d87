package io.crossdock.metastore.warehouse;

import com.google.common.util.concurrent.Monitor;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this master has read the claims so recently that no copy of its cluster can have waited
 * for the {@link TakeoverDelay} since, and up to which log index its own claim refuses older
 * copies. Thread-safe.
 */
public final class WarehouseLease {
  /** Between the renewal interval and the takeover delay. */
  private static final Duration DURATION = Duration.ofSeconds(15);

  /**
   * A commit can wait for two renewals of up to six serial requests each, and docs/guarantees.md
   * allows the blob store 30 s for one request.
   */
  private static final Duration RENEWAL_TIMEOUT = Duration.ofMinutes(6);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** After this many failed renewals in a row, the warehouse may be full. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** Has both clocks, because the monotonic one can stop while a machine is suspended. */
  record CheckTime(long nanos, Instant instant) {}

  private final LongSupplier nanoClock;
  private final Runnable checkRequester;
  private volatile @Nullable CheckTime lastCheck;
  private volatile @Nullable String lossReason;

  private final Monitor monitor = new Monitor();
  private final AtomicLong requestedIndex = new AtomicLong();
  private volatile long attemptedIndex;
  private volatile long claimedIndex;
  private int failureCount;

  WarehouseLease(LongSupplier nanoClock, Runnable checkRequester) {
    this.nanoClock = nanoClock;
    this.checkRequester = checkRequester;
  }

  CheckTime readClocks() {
    return new CheckTime(nanoClock.getAsLong(), Instant.now());
  }

  /** {@code checkStart} precedes the read of the claims. */
  void extendLease(CheckTime checkStart) {
    lastCheck = checkStart;
  }

  void revokeLease(String reason) {
    updateState(() -> lossReason = reason);
  }

  boolean isRenewalRequested() {
    return requestedIndex.get() > claimedIndex;
  }

  /** Records the end of a renewal that started when the local log was at {@code logIndex}. */
  void recordRenewal(long logIndex, boolean isStored) {
    updateState(() -> {
      failureCount = isStored ? 0 : Math.min(failureCount + 1, MAX_FAILURE_COUNT);
      if (isStored || failureCount == MAX_FAILURE_COUNT) {
        attemptedIndex = logIndex;
      }
      if (isStored) {
        claimedIndex = logIndex;
      }
    });
  }

  private void updateState(Runnable update) {
    monitor.enter();
    try {
      update.run();
    } finally {
      monitor.leave();
    }
  }

  /** Returns whether this master may delete files. If not, it requests a check of the claims. */
  public boolean checkValidity() {
    if (isValid()) {
      return true;
    }
    checkRequester.run();
    return false;
  }

  boolean isValid() {
    return wasCheckedWithin(DURATION);
  }

  boolean wasCheckedWithin(Duration maxAge) {
    CheckTime check = lastCheck;
    return check != null
        && lossReason == null
        && nanoClock.getAsLong() - check.nanos() < maxAge.toNanos()
        && Instant.now().isBefore(check.instant().plus(maxAge));
  }

  /**
   * Precedes the acknowledgement of a commit at or before {@code logIndex}. Returns once the claim
   * refuses every copy of the log that lacks the commit, and otherwise throws 40003.
   */
  public void confirmCommit(long logIndex) {
    waitForRenewal(logIndex, () -> claimedIndex >= logIndex);
    String reason = lossReason;
    if (reason != null) {
      throw new QueryException(SqlState.STATEMENT_COMPLETION_UNKNOWN, reason);
    } else if (claimedIndex < logIndex) {
      throw new QueryException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the transaction is in effect, but is not confirmed: the master could not renew its claim in the warehouse within %d s"
              .formatted(RENEWAL_TIMEOUT.toSeconds()));
    }
  }

  /**
   * Precedes the deletion of files to which logs before {@code logIndex} refer, and returns whether
   * it may start. Repeated failures permit it, because only deletions free a full warehouse.
   */
  public boolean prepareDeletion(long logIndex) {
    waitForRenewal(logIndex, () -> attemptedIndex >= logIndex);
    return attemptedIndex >= logIndex && isValid();
  }

  private void waitForRenewal(long logIndex, BooleanSupplier isComplete) {
    requestedIndex.accumulateAndGet(logIndex, Math::max);
    BooleanSupplier hasEnded = () -> lossReason != null || isComplete.getAsBoolean();
    long startNanos = nanoClock.getAsLong();
    while (!hasEnded.getAsBoolean()
        && nanoClock.getAsLong() - startNanos < RENEWAL_TIMEOUT.toNanos()) {
      checkRequester.run();
      if (monitor.enterWhenUninterruptibly(monitor.newGuard(hasEnded), RETRY_INTERVAL)) {
        monitor.leave();
      }
    }
  }
}

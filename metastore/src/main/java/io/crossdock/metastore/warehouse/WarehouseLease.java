package io.crossdock.metastore.warehouse;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this master has read the claims so recently that no copy of its cluster can have waited
 * for the {@link TakeoverDelay} since. Thread-safe.
 */
public final class WarehouseLease {
  /** Between the renewal interval and the takeover delay. */
  private static final Duration DURATION = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_POLL_COUNT = 300;

  /** Has both clocks, because the monotonic one can stop while a machine is suspended. */
  record CheckTime(long nanos, Instant instant) {}

  private final LongSupplier nanoClock;
  private final Runnable checkRequester;
  private volatile @Nullable CheckTime lastCheck;
  private volatile @Nullable String lossReason;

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
    lossReason = reason;
  }

  /** Returns whether this master may delete files. If not, it requests a check of the claims. */
  public boolean checkValidity() {
    if (isValid()) {
      return true;
    }
    checkRequester.run();
    return false;
  }

  private boolean isValid() {
    CheckTime check = lastCheck;
    return check != null
        && lossReason == null
        && nanoClock.getAsLong() - check.nanos() < DURATION.toNanos()
        && Instant.now().isBefore(check.instant().plus(DURATION));
  }

  /**
   * Precedes the acknowledgement of a commit, and throws 40003 if a copy owns the warehouse. It
   * waits only 3 s for the claims, so that an outage of the warehouse stops no change of the
   * catalog.
   */
  public void confirmCommit() {
    if (!checkValidity()) {
      for (int i = 0; i < MAX_POLL_COUNT && lossReason == null && !isValid(); i++) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    String reason = lossReason;
    if (reason != null) {
      throw new QueryException(SqlState.STATEMENT_COMPLETION_UNKNOWN, reason);
    }
  }
}

package io.crossdock.scheduler.membership;

import io.crossdock.rpc.Failures;
import io.crossdock.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the last reported pins of another master still apply. A fenced master that is
 * paused or cut off can resume its reads. An ended process cannot, and its host refuses each
 * connection. Any other failure, however fast, can be that of a route. Thread-safe.
 */
final class PinRetention {
  /** Five minutes of probe rounds. */
  static final int MAX_FENCED_ROUNDS = 1200;

  static final int MAX_REFUSALS = 8;

  private long fencedRoundCount;
  private long refusalCount;

  synchronized void recordRound(boolean isFenced) {
    fencedRoundCount = isFenced ? fencedRoundCount + 1 : 0;
  }

  /** {@code failure} is null after a reply. */
  synchronized void recordProbeResult(@Nullable Throwable failure) {
    boolean isRefusal =
        failure != null
            && Failures.unwrap(failure) instanceof RpcException e
            && e.isConnectionRefused();
    refusalCount = isRefusal ? refusalCount + 1 : 0;
  }

  synchronized boolean retainsPins() {
    return fencedRoundCount == 0
        || (fencedRoundCount <= MAX_FENCED_ROUNDS && refusalCount < MAX_REFUSALS);
  }
}

package io.crossdock.metastore.warehouse;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides when to remove the {@link TakeoverIntent}s of masters that have stored no claim. Such a
 * master has crashed or is slow. The owner first stores a generation that the other log cannot have
 * reached, and waits until every earlier {@link WarehouseLease} has expired. If there is still no
 * claim, that master has acknowledged nothing, and its next check stops it. Not thread-safe.
 */
final class IntentExpiry {
  /** A master that has not crashed normally stores its claim a few requests after its intent. */
  private static final Duration CLAIM_TIMEOUT = Duration.ofMinutes(1);

  enum Step {
    NONE,
    /** Store the generation, and then call {@link #recordFencing}. */
    FENCE,
    DELETE
  }

  private final LongSupplier nanoClock;
  private List<String> pendingNames = List.of();
  private boolean isFenced;
  private long deadlineNanos;

  IntentExpiry(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** A check that started at {@code checkStartNanos} has found no claim for {@code intentNames}. */
  Step getNextStep(List<String> intentNames, long checkStartNanos) {
    if (!intentNames.equals(pendingNames)) {
      pendingNames = intentNames;
      isFenced = false;
      deadlineNanos = nanoClock.getAsLong() + CLAIM_TIMEOUT.toNanos();
    }
    if (pendingNames.isEmpty() || checkStartNanos - deadlineNanos < 0) {
      return Step.NONE;
    }
    return isFenced ? Step.DELETE : Step.FENCE;
  }

  void recordFencing() {
    isFenced = true;
    deadlineNanos = nanoClock.getAsLong() + TakeoverDelay.DELAY.toNanos();
  }
}

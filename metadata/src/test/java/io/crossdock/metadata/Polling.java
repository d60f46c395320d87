package io.crossdock.metadata;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/** Waits for conditions that other threads establish. */
public final class Polling {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private Polling() {}

  /** Polls {@code condition}, and fails the test if it is still false after ten minutes. */
  public static void waitUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(deadline)) {
        throw new AssertionError("the condition did not hold within " + TIMEOUT);
      }
      try {
        Thread.sleep(20);
      } catch (InterruptedException e) {
        throw new AssertionError("the condition never held", e);
      }
    }
  }
}

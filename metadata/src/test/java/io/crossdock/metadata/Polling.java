package io.crossdock.metadata;

import java.util.function.BooleanSupplier;

/** Waits for conditions that other threads establish. */
public final class Polling {
  private Polling() {}

  /** Polls {@code condition}; the test's timeout bounds the wait. */
  public static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      try {
        Thread.sleep(20);
      } catch (InterruptedException e) {
        throw new AssertionError("the condition never held", e);
      }
    }
  }
}

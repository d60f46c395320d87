package io.crossdock.cli;

/**
 * A virtual thread keeps its carrier while it initializes a class or waits for that. If all
 * carriers are occupied in this way, and an initializer needs a lock of an unmounted virtual
 * thread, no virtual thread ever runs again. A starting master initializes many classes at once.
 */
final class CarrierThreads {
  private static final String PARALLELISM_PROPERTY = "jdk.virtualThreadScheduler.parallelism";

  /** The scheduler starts carriers on demand, and ends idle ones. */
  private static final int MIN_CARRIER_LIMIT = 128;

  private CarrierThreads() {}

  /** Must precede the first virtual thread. Keeps an explicit setting. */
  static void raiseCarrierLimit() {
    int limit = Math.max(MIN_CARRIER_LIMIT, Runtime.getRuntime().availableProcessors());
    System.getProperties().putIfAbsent(PARALLELISM_PROPERTY, Integer.toString(limit));
  }
}

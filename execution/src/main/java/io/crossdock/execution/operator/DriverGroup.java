package io.crossdock.execution.operator;

/**
 * The drivers that take part in one task. On a busy worker, the first driver can finish all input
 * before another has had a core, and that one then need not create any operator. Thread-safe.
 */
public final class DriverGroup {
  private final int driverCount;
  private final boolean requiresAllDrivers;
  private int joinedCount;
  private boolean isClosed;

  /** {@code requiresAllDrivers} is true if no driver takes the input of another. */
  public DriverGroup(int driverCount, boolean requiresAllDrivers) {
    this.driverCount = driverCount;
    this.requiresAllDrivers = requiresAllDrivers;
  }

  /** Returns the index of a starting driver, or -1 if the task no longer needs it. */
  public synchronized int joinGroup() {
    return joinedCount == driverCount || (isClosed && !requiresAllDrivers) ? -1 : joinedCount++;
  }

  /**
   * Returns the final number of drivers. The caller has reached the end of the task's input, or
   * needs no more of it.
   */
  public synchronized int closeGroup() {
    isClosed = true;
    return requiresAllDrivers ? driverCount : joinedCount;
  }
}

package io.crossdock.vector.memory;

/**
 * Bounds the growth of vectors during a computation whose output size is unknown, and that can be
 * repeated with fewer rows. Only growth is charged, so a batch that reuses its vectors costs
 * nothing.
 */
public final class BatchBudget {
  /** Exceeds every array of a fixed-width vector with the rows of one batch. */
  private static final int MIN_CHARGED_BYTES = 128 << 10;

  private static final ScopedValue<BatchBudget> CURRENT = ScopedValue.newInstance();

  private static final class ExceededException extends RuntimeException {
    ExceededException() {
      super(null, null, false, false);
    }
  }

  private final long limitBytes;
  private long chargedBytes;

  private BatchBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Runs {@code computation}, under no enclosing budget. Aborts it and returns false once its
   * vectors grow by more than {@code limitBytes}, or one grows beyond that size. Their contents are
   * then undefined.
   */
  public static boolean tryRun(long limitBytes, Runnable computation) {
    try {
      ScopedValue.where(CURRENT, new BatchBudget(limitBytes)).run(computation);
      return true;
    } catch (ExceededException _) {
      return false;
    }
  }

  static void chargeGrowth(long oldBytes, long newBytes) {
    if (newBytes >= MIN_CHARGED_BYTES && CURRENT.isBound()) {
      BatchBudget budget = CURRENT.get();
      budget.chargedBytes += newBytes - oldBytes;
      if (Math.max(budget.chargedBytes, newBytes) > budget.limitBytes) {
        throw new ExceededException();
      }
    }
  }
}

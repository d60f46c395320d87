package io.crossdock.sql;

import com.sun.management.ThreadMXBean;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapBudget;
import io.crossdock.vector.memory.HeapGuard;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Bounds the memory that the statements of this process use for parsing and planning, and makes
 * both cancellable. The planner's loops and recursions call {@link #checkLimits}.
 *
 * <p>The cause of each exception is a {@link QueryException}. The exception is not one itself,
 * because the planner catches those to try an alternative. See
 * journal/bugs/concurrent-statements-exhausted-master-heap.md.
 */
public final class PlanningGuard {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Tokens and the nodes of three trees, for a dense text such as a VALUES list. */
  private static final long BYTES_PER_CHARACTER = 100;

  /** The limit on tokens makes a longer text less dense. */
  private static final long MAX_ESTIMATED_BYTES = 250 << 20;

  private static final int MIN_QUEUED_TEXT_LENGTH = 32 << 10;
  private static final HeapBudget BUDGET =
      new HeapBudget(
          HEAP_BYTES / 3, MIN_QUEUED_TEXT_LENGTH * BYTES_PER_CHARACTER, Duration.ofMinutes(1));

  /** An expression takes at least 30 bytes. */
  private static final long MAX_EXPRESSION_COUNT = HEAP_BYTES / 100;

  private static final int STEPS_PER_CHECK = 32;
  private static final long ALLOCATED_BYTES_PER_HEAP_CHECK = 1 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final ScopedValue<PlanningGuard> CURRENT = ScopedValue.newInstance();

  private final long startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long checkedBytes;
  private long stepCount;
  private long expressionCount;

  private PlanningGuard() {}

  /** Runs a phase that parses {@code textLength} characters, once there is memory for it. */
  public static <T> T runPhase(int textLength, Supplier<T> phase) {
    try (HeapBudget.Reservation _ =
        BUDGET.reserveBytes(
            Math.min(textLength * BYTES_PER_CHARACTER, MAX_ESTIMATED_BYTES),
            CancellationCheck::throwIfCancelled)) {
      return ScopedValue.where(CURRENT, new PlanningGuard()).call(phase::get);
    }
  }

  /** Throws if the statement is cancelled, or if the heap is too full for the current phase. */
  public static void checkLimits() {
    if (CURRENT.isBound()) {
      CURRENT.get().countStep();
    }
  }

  /**
   * Like {@link #checkLimits}, which checks only at some calls, for a step that can allocate
   * megabytes. A join copies the columns of all joins below it.
   */
  public static void checkLimitsNow() {
    if (CURRENT.isBound()) {
      CURRENT.get().checkPhase();
    }
  }

  /**
   * Like {@link #checkLimits}, before an expression is created. The count refuses a query that
   * cannot fit before it fills the heap, which would also fail other statements.
   */
  public static void countExpression() {
    if (CURRENT.isBound() && ++CURRENT.get().expressionCount > MAX_EXPRESSION_COUNT) {
      throw new CompletionException(
          new QueryException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: the query, with each reference to a view or WITH query expanded, has more expressions than a heap of %d bytes can plan"
                  .formatted(HEAP_BYTES)));
    }
    checkLimits();
  }

  private void countStep() {
    if (++stepCount % STEPS_PER_CHECK == 0) {
      checkPhase();
    }
  }

  private void checkPhase() {
    CancellationCheck.throwIfCancelled();
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
    if (allocatedBytes - checkedBytes >= ALLOCATED_BYTES_PER_HEAP_CHECK) {
      checkedBytes = allocatedBytes;
      // A phase that has allocated much fails before the small ones do.
      HeapGuard.checkHeadroom(Math.min(allocatedBytes, HEAP_BYTES / 10));
    }
  }
}

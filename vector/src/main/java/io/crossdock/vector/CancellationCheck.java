package io.crossdock.vector;

import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a computation see the cancellation of the task or statement that its thread runs. A loop
 * whose time is not linear in the size of one row calls {@link #throwIfCancelled}.
 */
public final class CancellationCheck {
  private static final ScopedValue<Runnable> CURRENT = ScopedValue.newInstance();

  /**
   * Has the reason of the cancellation as its cause. It is not a {@link QueryException} itself,
   * because handlers of those treat a row as invalid, or try another plan.
   */
  public static final class CancelledException extends CompletionException {
    private CancelledException(QueryException reason) {
      super(reason);
    }
  }

  private CancellationCheck() {}

  /** Runs {@code action}, which ends at its next check once {@code check} throws the reason. */
  public static <T extends @Nullable Object> T runCancellable(Runnable check, Supplier<T> action) {
    return ScopedValue.where(CURRENT, check).call(action::get);
  }

  /** Does nothing outside {@link #runCancellable}. */
  public static void throwIfCancelled() {
    try {
      CURRENT.orElse(() -> {}).run();
    } catch (QueryException reason) {
      throw new CancelledException(reason);
    }
  }
}

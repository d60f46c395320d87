package io.crossdock.metadata;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets one thread end another's statement. The first reason wins. Thread-safe. */
public final class Cancellation {
  private final CompletableFuture<QueryException> reason = new CompletableFuture<>();

  public void cancel(QueryException error) {
    reason.complete(error);
  }

  public void cancelAfter(Duration timeout) {
    reason.completeOnTimeout(
        new QueryException(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout"),
        timeout.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  /** Makes later cancellations ineffective, and frees the timer. */
  public void close() {
    reason.cancel(false);
  }

  /** Runs {@code action} on the cancelling thread, or now if the statement is already cancelled. */
  public void addListener(Consumer<QueryException> action) {
    reason.thenAccept(action);
  }

  /** Runs {@code action} after a cancellation or {@link #close}. */
  public void addEndListener(Runnable action) {
    reason.whenComplete((_, _) -> action.run());
  }

  public @Nullable QueryException findReason() {
    return reason.state() == Future.State.SUCCESS ? reason.resultNow() : null;
  }

  public void throwIfCancelled() {
    QueryException error = findReason();
    if (error != null) {
      throw error;
    }
  }

  /**
   * Blocks for the value of {@code future}. Throws its failure, or the reason of a cancellation.
   */
  public <T> T waitFor(CompletableFuture<T> future) {
    throwIfCancelled();
    try {
      if (!future.isDone() && !reason.isCancelled()) {
        CompletableFuture.anyOf(future, reason).join();
        throwIfCancelled();
      }
      return future.join();
    } catch (CompletionException e) {
      throwIfCancelled();
      throw QueryException.from(e);
    }
  }
}

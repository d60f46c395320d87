package io.crossdock.frontend.postgres;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a terminated session, or one of a stopping master, ends, and whether the session's
 * thread or the draining thread sends its 57P01. Thread-safe.
 */
final class SessionDrain {
  /**
   * An idle session gets its error as the reply to its next message, or after this time. libpq
   * reports an error as a notice if it arrives together with the previous statement's result.
   */
  static final Duration MIN_IDLE_TIME = Duration.ofSeconds(1);

  private final LongSupplier clock;
  private long readStartNanos;
  private boolean isRequested;
  private boolean isForced;
  private boolean isReading;
  private boolean hasOpenWork;
  private boolean isTerminated;

  private String reason = "this master is shutting down; connect to another";

  SessionDrain(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized void setReason(String reason) {
    this.reason = reason;
  }

  synchronized QueryException createShutdownError() {
    return new QueryException(
        SqlState.ADMIN_SHUTDOWN, isForced ? reason : reason + ". No statement was interrupted");
  }

  /**
   * Precedes the read of a message, and throws 57P01 if the end is forced.
   *
   * @param hasOpenWork whether a transaction or an extended query is in progress
   */
  synchronized void beginRead(boolean hasOpenWork) {
    this.hasOpenWork = hasOpenWork;
    if (isForced) {
      throw createShutdownError();
    }
    isReading = true;
    readStartNanos = clock.getAsLong();
  }

  /**
   * Precedes the execution of a message. Throws 57P01, or returns false if the draining thread
   * sends it.
   */
  synchronized boolean endRead() {
    isReading = false;
    if (!isTerminated && mustEnd()) {
      throw createShutdownError();
    }
    return !isTerminated;
  }

  /**
   * Returns true if the session waits for its client, and the caller must send the error.
   *
   * @param isForced whether open work ends too
   */
  synchronized boolean requestEnd(boolean isForced) {
    isRequested = true;
    this.isForced |= isForced;
    boolean isDue = this.isForced || clock.getAsLong() - readStartNanos >= MIN_IDLE_TIME.toNanos();
    if (isTerminated || !isReading || !mustEnd() || !isDue) {
      return false;
    }
    isTerminated = true;
    return true;
  }

  synchronized boolean isForced() {
    return isForced;
  }

  private boolean mustEnd() {
    return isForced || (isRequested && !hasOpenWork);
  }
}

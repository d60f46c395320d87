package io.crossdock.frontend.postgres;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/**
 * Decides when a terminated session, or one of a stopping master, ends, and whether the session's
 * thread or the draining thread sends its 57P01. Thread-safe.
 */
final class SessionDrain {
  private boolean isRequested;
  private boolean isForced;
  private boolean isReading;
  private boolean hasOpenWork;
  private boolean isTerminated;

  private String reason = "this master is shutting down; connect to another";

  synchronized void setReason(String reason) {
    this.reason = reason;
  }

  synchronized QueryException createShutdownError() {
    return new QueryException(
        SqlState.ADMIN_SHUTDOWN, isForced ? reason : reason + ". No statement was interrupted");
  }

  /**
   * Precedes the read of a message, and throws 57P01 if the session must end.
   *
   * @param hasOpenWork whether a transaction or an extended query is in progress
   */
  synchronized void beginRead(boolean hasOpenWork) {
    this.hasOpenWork = hasOpenWork;
    if (mustEnd()) {
      throw createShutdownError();
    }
    isReading = true;
  }

  /** Returns false if the session was terminated during the read, so the message must not run. */
  synchronized boolean endRead() {
    isReading = false;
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
    if (isTerminated || !isReading || !mustEnd()) {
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

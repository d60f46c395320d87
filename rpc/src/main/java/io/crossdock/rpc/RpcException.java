package io.crossdock.rpc;

/** A request failed: the connection closed, the timeout elapsed or the remote handler threw. */
public final class RpcException extends RuntimeException {
  /** Why the request failed. After CONNECTION_CLOSED or TIMEOUT it may still have been applied. */
  public enum Reason {
    CONNECTION_CLOSED,
    TIMEOUT,
    REMOTE_FAILURE
  }

  private final Reason reason;
  private final boolean isConnectionRefused;

  public RpcException(Reason reason, String message) {
    this(reason, message, false);
  }

  public RpcException(Reason reason, String message, boolean isConnectionRefused) {
    super(message);
    this.isConnectionRefused = isConnectionRefused;
    this.reason = reason;
  }

  /** Returns whether the peer's host has answered that no process listens on the port. */
  public boolean isConnectionRefused() {
    return isConnectionRefused;
  }

  public Reason getReason() {
    return reason;
  }
}

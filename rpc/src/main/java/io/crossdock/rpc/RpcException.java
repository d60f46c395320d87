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

  public RpcException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}

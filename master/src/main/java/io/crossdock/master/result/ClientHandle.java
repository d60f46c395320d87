package io.crossdock.master.result;

/** The connection of a session. Any thread may call it, and no method blocks. */
public interface ClientHandle {
  /**
   * Returns the process id of BackendKeyData. It is random, so that it identifies a session among
   * all masters.
   */
  int getId();

  String getAddress();

  /** Returns true between ReadyForQuery and the next request. */
  boolean isIdle();

  void cancelStatement();

  /** Ends the session with 57P01. */
  void terminateSession();
}

package io.crossdock.master.session;

/** The status that ReadyForQuery reports: I, T and E. */
public enum TransactionStatus {
  IDLE,
  IN_TRANSACTION,
  FAILED
}

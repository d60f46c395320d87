package io.crossdock.metastore.transaction;

/**
 * A write to another system that is invisible until its commit. One of the methods is called, once.
 */
public interface ForeignCommit {
  /**
   * Throws 40003 if the outcome is unknown. After any other error, the write is aborted. Blocks.
   */
  void commitWrite();

  /** Does not fail. Can block. */
  void abortWrite();
}

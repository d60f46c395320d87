package io.crossdock.metadata;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The replicated metadata: a transactional key-value store. Thread-safe. Methods that contact other
 * masters block, so an event loop calls them on another (virtual) thread.
 */
public interface MetadataLog {
  /**
   * Returns this master's replica without blocking. It may be stale, but it never goes back, and it
   * includes every commit that this master has completed.
   */
  MetadataSnapshot getLocalSnapshot();

  /**
   * Returns a snapshot that includes every commit that completed on any master before this call.
   *
   * @throws QueryException if no leader can be reached in time
   */
  MetadataSnapshot readSnapshot();

  /**
   * Commits {@code transaction} as one log entry, at most once.
   *
   * @return false if something that it read has changed; then nothing was written
   * @throws QueryException with SQLSTATE 40003 if the outcome is unknown: the entry may still
   *     commit later, so files that it references must be kept
   */
  boolean commit(MetadataTransaction transaction);

  /** Returns a new future that completes once the local snapshot's index exceeds {@code index}. */
  CompletableFuture<Boolean> watchChange(long index);

  /** Returns whether this master currently considers itself the leader. */
  boolean isLeader();

  /** Returns whether writes to this master's disk block, so that it can apply no commit. */
  default boolean isDiskStalled() {
    return false;
  }

  /** Calls {@code listener} after each local change, in log order. It must not block. */
  void addListener(Consumer<MetadataSnapshot> listener);

  /**
   * Runs {@code body} on a current snapshot and commits its writes, repeating both after a
   * conflict. An exception from {@code body} ends the attempt with nothing written.
   */
  default <T> T updateAndGet(Function<MetadataTransaction, T> body) {
    while (true) {
      MetadataTransaction transaction = new MetadataTransaction(readSnapshot());
      T result = body.apply(transaction);
      if (!transaction.hasWrites() || commit(transaction)) {
        return result;
      }
    }
  }

  /** Like {@link #updateAndGet}, for a body without a result. */
  default void update(Consumer<MetadataTransaction> body) {
    updateAndGet(transaction -> {
      body.accept(transaction);
      return transaction;
    });
  }
}

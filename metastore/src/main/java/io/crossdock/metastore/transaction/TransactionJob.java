package io.crossdock.metastore.transaction;

import io.crossdock.vector.QueryException;
import org.jspecify.annotations.Nullable;

/** A job that finishes with the transaction that commits its writes. */
public interface TransactionJob {
  /** Throws if the job was cancelled, also after its statement ended. Afterwards it cannot be. */
  void startCommit();

  /** Finishes the job, successfully if {@code error} is null. */
  void finish(@Nullable QueryException error);
}

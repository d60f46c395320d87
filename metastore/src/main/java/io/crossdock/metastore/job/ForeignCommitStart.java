package io.crossdock.metastore.job;

import io.crossdock.metadata.Keyspace;

/**
 * The statement of a job whose commit in another system has started, and whose end is not logged. A
 * repetition could insert its rows twice.
 */
public record ForeignCommitStart(long runNumber, int statementIndex) {
  /** By job id. */
  public static final Keyspace<ForeignCommitStart> KEYSPACE =
      new Keyspace<>("foreign_commit_starts", ForeignCommitStart.class);
}

package io.crossdock.metastore.stream;

import io.crossdock.metadata.Keyspace;

/** The batches of a job's epoch below {@code nextNumber} have been logged, or never will be. */
public record StagingProgress(long epoch, long nextNumber) {
  /** By job id. */
  public static final Keyspace<StagingProgress> KEYSPACE =
      new Keyspace<>("stream_staging_progress", StagingProgress.class);
}

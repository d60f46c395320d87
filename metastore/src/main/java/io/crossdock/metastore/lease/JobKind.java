package io.crossdock.metastore.lease;

/** The value of {@code system.jobs.kind}. */
public enum JobKind {
  QUERY,
  BATCH,
  STREAM
}

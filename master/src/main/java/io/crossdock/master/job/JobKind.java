package io.crossdock.master.job;

/** The value of {@code system.jobs.kind}. */
public enum JobKind {
  QUERY,
  BATCH,
  STREAM
}

package io.crossdock.rpc;

/** A FIFO queue within a connection. A message never waits for the messages of a later lane. */
public enum Lane {
  /** Messages between masters and workers. */
  CONTROL,
  /** Stream channels, credits and snapshot replicas. */
  STREAM,
  /** Segment reads of interactive queries. */
  QUERY,
  /** Segment reads of batch jobs, and shuffle replicas. */
  BULK
}

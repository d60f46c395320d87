package io.crossdock.rpc;

/**
 * The classes of network traffic, in descending priority. Within a connection, a lane is a FIFO
 * queue whose messages never wait for those of a later lane.
 *
 * <p>From {@link #SHORT_QUERY} on, a request or reply with a large payload to another host also
 * passes {@link FlowControl}, and other messages may overtake it.
 */
public enum Lane {
  /** Messages between masters and workers. */
  CONTROL,
  /** Stream channels and their credits. */
  STREAM,
  /** Reads of query stages with little input, and of snapshots. */
  SHORT_QUERY,
  /** Other reads of interactive queries. */
  QUERY,
  /** Reads of batch jobs. */
  BATCH,
  /** Copies for which no job waits, such as replicas. */
  BULK;

  boolean isWindowed() {
    return compareTo(SHORT_QUERY) >= 0;
  }

  boolean needsGrant() {
    return compareTo(BATCH) >= 0;
  }
}

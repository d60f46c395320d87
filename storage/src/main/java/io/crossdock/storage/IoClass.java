package io.crossdock.storage;

/** The classes of disk and replication traffic, in descending priority. */
public enum IoClass {
  CHECKPOINT,
  QUERY,
  BATCH,
  REPLICATION
}

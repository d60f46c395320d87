package io.crossdock.exchange;

/** When a shuffle or spill segment is copied to a peer, after it has reached the local disk. */
public enum Replication {
  /** Never: for output that is cheaper to recompute. */
  NONE,
  /** At the lowest I/O priority, and not at all if the segment is deleted first. */
  BACKGROUND,
  /** At once and at the writer's I/O priority, because someone waits for the replica. */
  AWAITED
}

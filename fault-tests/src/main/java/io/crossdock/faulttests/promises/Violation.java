package io.crossdock.faulttests.promises;

/** A part of a history that contradicts a guarantee. */
record Violation(Promise promise, String description) {
  enum Promise {
    /** Each state of a view or sink equals its query over a prefix of each partition. */
    EXACTLY_ONCE,
    /** Only completed checkpoints are visible, and none is lost. */
    CHECKPOINT_DURABILITY,
    NO_EVENT_DROPPED,
    /** A query returns the failure-free result or an error. */
    QUERY_RESULT,
    ATOMIC_WRITE,
    /** An acknowledged or observed write stays visible, and a rejected write never is. */
    WRITE_DURABILITY,
    JOB_RUNS_ONCE,
    /** A statement fails only if a fault permits it, and the cluster recovers. */
    AVAILABILITY,
    /** Kafka keeps each event at its offset. This is the check's assumption about the brokers. */
    EVENT_LOG
  }
}

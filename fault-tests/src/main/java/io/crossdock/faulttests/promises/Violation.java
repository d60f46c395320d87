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
    /** An acknowledged change of a role, grant or table applies to every later statement. */
    CATALOG_CHANGE,
    /** A joined UPDATE or MERGE changes each matched row once, and loses no concurrent change. */
    ROW_CHANGE,
    /** All statements of a REPEATABLE READ transaction read one snapshot. */
    REPEATABLE_READ,
    /** Without a fault, an event is visible within 30 s. */
    FRESHNESS,
    /** Streams resume within 60 s of the loss of one worker. */
    RECOVERY_TIME,
    /** A statement fails only if a fault permits it, and the cluster recovers. */
    AVAILABILITY,
    /** Kafka keeps each event at its offset. This is the check's assumption about the brokers. */
    EVENT_LOG
  }
}

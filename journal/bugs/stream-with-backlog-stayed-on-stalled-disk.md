# A stream with a backlog stayed on a worker whose disk had stalled

**Who found it.** An independent model-run test of the core at f0d47fe.

**How it showed.** With one of three workers' file systems frozen, a view with a backlog of many keys completed no checkpoint in 75 s.
Its timeout named all three workers, so the job avoided none. Without the backlog, it recovered after 24 s.

**Cause.** The keyed task blocked in a flush before the barrier, and granted no more credits. All source tasks then waited for it,
and the coordinator attributed the timeout to the source tasks that had not acknowledged.

**Fix.** A keyed task reports every 5 s that it waits for one read or write. A timeout is attributed to such tasks first.
Cost: one more message type in the protocol, and a timer for each wait.

**Test.** `PendingCheckpointTest` covers the attribution. The worker's report was tested only by a script with `fsfreeze`.

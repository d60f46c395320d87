# A busy worker hides a stalled task

**Who found it.** The project's own record, by reading the code.

**How it showed.** It has not been observed.

**Cause.** A blocked task counts as advancing while any task of its worker waits for memory, or while the I/O queue of its class is not empty and moves.

**Fix.** None; it is open. S3 requests and the exchange store end such a wait with their own timeouts. A hung read of a
warehouse directory has none, so it is detected only once the worker has had neither queue for 5 s, or 15 s for a batch job. A fix needs each queued operation and
each memory request to name its task; it was not attempted. The similar [fault of checkpoints](progress-reports-hid-stalled-checkpoint.md) is fixed.

**Test.** None.

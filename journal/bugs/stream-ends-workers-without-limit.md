# A stream that exhausted a heap moved to the next worker without limit

**Who found it.** An independent model-run test of the cluster under stress at 39e6f95.

**How it showed.** A view ended one worker after another, and stayed `running`.

**Cause.** A worker that exits for lack of heap named only its batch tasks. And any completed checkpoint reset an output's count
of memory errors, also one that completed before the restarted output reached the failing event.

**Fix.** The worker reports 53200 for the outputs whose work is running. The count is reset when the output's offsets advance,
or after 20 checkpoints without a failure. The output fails at the fifth error, so it can still end five workers.

**Test.** `CheckpointCoordinatorTest.countsMemoryErrorsAcrossCheckpointsWithoutProgress` covers the count. The worker's report
has no test, because no input is known that still makes a stream end a worker.

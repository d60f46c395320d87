# An open result failed if its segment had no replica

**Who found it.** A model-run reading of [an earlier entry](open-result-ignored-rebuilt-replica.md) against the promise that one worker's loss fails no statement.

**How it showed.** With replicas, it did not: 12 cursors of 600,000 rows, among them sorts, limits and shuffles on `random()`, survived a kill of each of 3 workers, and a pause of each of 2.
If no peer had accepted the result's segment, as when its worker was the only one at that time, the loss of that worker failed the cursor with 58030.

**Cause.** A rerun can order its rows differently, so the master could not tell which rows the client had.

**Fix.** For a segment with one holder, the master records a 64-bit hash of each returned row. It reads a recomputed segment twice: once to check that it has all those rows, and once to return the others.
A checksum of the returned prefix would need no memory, but fails for the parallel drivers of a scan or aggregation. The hash distinguishes `1.0` from `1.00`, unlike that of a shuffle.

Reading found a second path. When disks are short, a job deletes the outputs that its last stage does not read, and workers evict background replicas. One loss could then require a rerun of an indeterminate
stage after rows were returned. The inputs of a result now await their replicas if they derive from such a stage.

**Cost.** Results without a replica, which include all large ones of a single worker, are hashed on the master. The hashes take at most a 32nd of its heap; a result beyond that fails as before.

**Limits.** An indeterminate output that no peer accepted is still lost with its worker, and a rerun of `random()` cannot have the returned rows. That needs a copy in the warehouse, which was not built.

**Test.** `ResultRecoveryTest.openResultsContinueInRecomputedSegmentsThatHaveTheirRows` and `QuerySchedulerTest.inputOfAResultAwaitsItsReplicaIfARerunCouldChangeIt`.

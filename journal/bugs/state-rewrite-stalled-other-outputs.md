# The rewrite of a view's state stalled the other outputs

**Who found it.** A model-run test of streams.

**How it showed.** A rescale, an erasure or an upgrade of a large view delayed the source's other outputs, once by 50 s. The promise
is 30 s.

**Cause.** The view rewrote its files before it acknowledged the epoch's first checkpoint.

**Fix.** With more than 32 MB to rewrite, the view takes no events, and the checkpoints do not wait for it. The first one after the
rewrite commits it, and the next epoch continues the view. The keyspace `stream_rewrites` names the directories of the uncommitted
files, so that an aborted attempt leaves none. `StreamCommand.OutputState` has a new field.

The cost is one more restart of the job, and that the view is behind the other outputs until it has caught up. An [earlier
attempt](../limits/streams.md#outputs-that-wait-for-another) had no threshold, and lost the common prefix for small views too. The
view itself still shows no new event during its rewrite. Rewriting a few files per checkpoint would need key groups that share
deletion vectors, and was not built.

A view of 3 million groups and about 120 MB had four rescales, one with a worker killed during the rewrite, and an erasure. It
paused for up to 3.8 s, a sink of its source for up to 1.1 s, and both equalled their queries.

**Test.** `StateRewriteTest.commitsOtherOutputsDuringTheRescaleOfALargeView`.
`showsNewEventsOfALargeViewDuringItsRescale` is an expected failure.

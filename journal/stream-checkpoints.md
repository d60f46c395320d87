# Stream checkpoints

## Problem

Output must become visible exactly once and within seconds, and a job must complete a checkpoint within 5 s of a worker's kill.
Reports on other engines show the usual causes of duplicates and losses: a table commit that is separate from the checkpoint, a
checkpoint id that is used twice, and cleanup that removes what a restore needs.

## One coordinator per epoch

A checkpoint is one log entry, conditional on the job's lease. It holds the offsets, the changed range manifests and the metadata
location of each table, so there is no second phase to repeat.

The first design let an aborted checkpoint carry its changed keys and files into the next one. That needs abort messages in the
channels, and a second path through every task. Instead, every abort ends the epoch, and a new coordinator restores the last
checkpoint. So do DDL, a master failover and a commit whose outcome is unknown. There is then one recovery path, and each
`CREATE MATERIALIZED VIEW` exercises it. This is affordable because state loads on demand. The cost: DDL on one view delays the
other views of its source by a restart, and the surviving workers load and rewrite their open windows too.

An epoch can have written files for two checkpoint ids: the one in progress and the interval after it. The next epoch skips both
and schedules their directories for deletion, in the entry that starts it.

## Snapshots go to the blob store

A snapshot may be on two workers or in the blob store. Peer replicas would need an inventory, re-replication after each loss, and
a later move of cold state. A checkpoint waits for the blob store anyway, because the view's files go there, so snapshots use it
as their only remote copy. The local copy is a cache. Peer replicas were not built for streams.

## Alignment

Sources aggregate a whole interval and send it at the barrier, so channels are idle in between and a hot key is one row per sender.
Alignment withholds credits only until the last barrier. The keyed task then swaps delta tables, and takes the next interval's
input while it writes. In one run at 100,000 events/s, on a machine with a load average near 70, alignment took 7 to 126 ms in 31
sampled checkpoints. A variant that does not block was [built later](stream-alignment.md), and gained nothing.

## Timeouts

A fixed timeout would abort the first checkpoint after a large restore forever. Keyed tasks therefore report progress every 5 s,
and each timeout doubles the next one. Source tasks do not report progress: they are always busy, and would hide a stalled worker.

## Checks

`CheckpointSimulationTest` runs the real coordinator and log entries under 2,000 seeded fault schedules, deletes all garbage at
once, and compares tables and state with the committed offsets after every entry. It fails within the first two seeds when
ids are reused, when a commit does not wait for the keyed tasks, and when a commit checks neither the lease nor the expected id. It
passes without the lease check alone, because the expected id fences an old coordinator too.

`RandomViewTest` with `-DfirstSeed=100 -DseedCount=30` made 2,160 comparisons of 600 random views with their batch queries, across 797
deployments and 8 worker losses, and found no difference.

Review found a defect that the simulation does not model. Keyed tasks expired windows by the next interval's clock, but the entry
stored the current one, so a master with a slower clock could accept events for a window that was already deleted.
It also found that a full disk counted as a failure of the view, which then stopped. The job now avoids that worker instead.

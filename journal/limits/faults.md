# Limits of the fault checks and of recovery

Each section decides whether a loosened check or a narrowed promise stays.

## A write with an unknown outcome excused every later conflict

**Restored.** Such a write commits at most once, so the checker now lets it explain only the conflicts that run at one instant.
The rule uses order and no duration. Test: `HistoryCheckerTest.permitsOneCommitOfWriteWithUnknownOutcome`.

## An insert can fail beside `CREATE OR REPLACE TABLE`

**Kept.** The replacement is another table and can have other columns, so the insert's files need not fit it. The client gets 40001
and the rows never appear. The checker permits that only beside a replacement, and `WRITE_DURABILITY` requires every acknowledged insert in the copy.

## Availability depends on Garage's timeouts

**Kept, with a fix.** While a node is silent, its peers take their RPC timeout for each request, as a
[trace](../bugs/requests-returned-to-silent-s3-server.md) showed. No client can shorten that, and a write cannot succeed without the
store. The outcome is a delay or 58030, and the rules on data apply throughout. The delay that our own client added is fixed.
No duration below 90 s is checked, because on 3 CPUs a write took 24 s without any fault.

## The 30 s and 60 s checks are suspended

**Kept.** The 30 s are promised for a healthy cluster and the 60 s for the loss of one worker, so checks during other faults would test
no promise. No program meets a deadline without a processor. The exemption for overload depends only on the test's producer and Kafka, so a stalled
node cannot cause it, and the limit of three minutes has no exemption. A read is judged by its start, at or after which it takes its snapshot.
The benchmark's 90 s are the sum of both limits, and it checks the recovery separately. `RemoteCheck` does not know the faults, so it
cannot judge an error or a delay. None of these suspends a rule on data.

## A broker's partition includes the producer, and some faults permit any error

**Kept.** The producer is the test's own Kafka client. While it is blocked no new event exists, so the streams' progress cannot be checked.
The workers see the same partition either way. Corrupt replicas with a kill destroy both copies of an output, and a query that has already returned
indeterminate rows must then fail. A cut link is outside the promise for one lost node. In all of these the rules on data apply, and every client must succeed again.
One weakness remains: the clients' timeout counts as an error there, which hid [starvation](../bugs/shorter-jobs-starved-older-ones.md) in those intervals.

## A cut link between workers costs time

**Kept.** A partial partition may cost time, and [the measured delays](../failure-targets.md) break no limit. A task behind the link gets a second attempt after 5 s, and the slowest query
took 16 s. A stream tries the link again every 5 minutes. Each try costs a restart, and the largest lag with a cut link was 21.5 s, against the 30 s of a healthy cluster.

## The slower writers, and closed connections

**Kept.** The record gives the scenario's duration as the reason for the delay of 2 s, and no violation. The writers still overlap: the scenarios
have 40001 between the incrementers, and between the replacer and the inserter. A client learns that an idle connection has closed only
at its next statement, so the history cannot date the closing more exactly than after the last successful one.

## The checker's workload omits some operations

**Kept as a statement of coverage.** It narrows no promise. Other tests on real processes cover rescaling (`StreamStateTest`, `StreamRecoveryTest`), swaps and
new partitions (`StreamSemanticsTest`, `StreamSafeguardsTest`), the REST catalog (`IcebergCatalogTest`), secrets and TLS
(`SecuredKafkaTest`, `ForegroundNodesTest`) and restores (`BackupTest`). They do not combine these with network partitions.

## A view's write amplification rose from 6 to 16

**Kept, as a real cost.** The bound of 6 belonged to a design that kept each group's location in memory, and whose state had to fit there. The merge
trees that replaced it write 13.7 rows per changed row on that workload. The bound guards against regressions, and no promise names it.
The same test compares every row after each of 1,000 checkpoints, and still permits only 12 files.

## The lower bound of `CongestionWindowTest`

**The strict form is wrong.** With it restored, one case fails with a delay of 124.9 ms against 150 ms. The accepted delay became inversely proportional to
the window. One node at 70 MB/s needs three times the reference window, so the controller aims at 300 / 3 + 100 / 4 = 125 ms.
The bound shows that the store is saturated, which any positive delay does.

## `StreamStateTest` has 600,000 events instead of 1.2 million

**Kept.** The same commit added a second view with a padded key for each event in one key group, and tightened the bounds on files.
The first view alone still has 2.4 million rows, on workers of 320 MB.

## The demo's batch slowdown, and brokers without fsync

**Kept.** The demo pins no process and runs on any machine, so its slowdown measures the other processes. It still verifies each output, and the
other presets keep the limit of 2. The brokers of the cluster run were replicated and were no subject of it. The fault suite's topic syncs every message.

## A silent master, a long quantum and a throttling store

**Partly fixed.** A machine without power sends nothing, so only the client can end the wait, as with PostgreSQL. Our
[shell now does](../bugs/shell-waited-for-silent-master.md). [Throttling](../bugs/throttled-request-had-no-time-limit.md) has a limit.
A [long quantum](../bugs/long-quantum-blocks-worker.md) is a bug, not an accepted limit.

## Joined tables must fit in 75% of the pool, and an exhausted heap ends a node

**Kept.** A stream's join cannot spill, so some limit must exist, and at 100% the readers and the state of the same stream would have no memory.
The output stops with an error, as it does after five memory errors, and keeps its offsets. After an `OutOfMemoryError`, any thread's state can be
incomplete. The exit turns that into a crash, which the suite checks. A statement that causes one is still a bug.

## Young shuffle output and spills are computed again

**Kept.** Replication is asynchronous by design, so some output always has one copy. Losing it reruns only its tasks, with the same result.
`SchedulerSimulationTest` checks that replicated output is not computed again after one crash. A spill is only a part of a task's
state, whose rest is lost with the worker's memory. The task restarts from its surviving input partitions.

## Unknown outcomes, failed runs and the run queue

**Kept.** No protocol tells a client the outcome if the reply is lost. Such a write is not acknowledged, and the checker requires it to be
atomic and to stay once it is seen. A failed run is recorded with its error and has no effect; the loss of one node fails none.
The limit of 1,000 refuses an `EXECUTE JOB` before its acknowledgement.

## A master cannot rejoin while another is down

**Kept.** It takes two faults, and costs only availability. A starting master cannot tell an intact disk from an older copy. If it and the absent master
held a write, a quorum with the third would lose it: plain Ratis [lost 100 of 110](../metadata-log.md) that way. `trust_local_log` is never the default.

## The target scale is not shown

**Kept, and still a gap.** The sentences say what was measured, and excuse no behaviour. One machine cannot run 200 workers or terabytes.
[Small runs](../bugs/small-workers-fell-behind.md) with spilling and a lost worker held every check.
All 12 benchmark scenarios [were repeated](../scenario-runs.md) at a small scale, and the main job ran twice on 100 worker processes, with a worker and the
leading master lost. Every result was right. Six runs missed another check; in one of those on 100 workers, an event took 31.1 s to become visible.

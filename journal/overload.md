# Overload

## Problem

Admission was one FIFO queue per class and a fixed third of the limits per master. One user could fill the queue and have
everyone else refused. JDBC clients all choose the first master, so they got 40 of 120 permits. A client that stopped
reading kept its permit. Stream lag had no effect on other work.

## Decisions

**Counts on the existing probes instead of leases from the leader.** Masters already probe each other every 250 ms. A
lease would bound the total exactly, but an idle master's first query would wait for another master's job to end. We allow
a temporary excess instead; task slots and the memory pool protect the workers, not these limits.

**A full queue removes a job of its largest user.** A fixed bound per user would refuse jobs while the queue has room.

**Lag from offsets, not timestamps.** `system.source_offsets.lag_seconds` uses record timestamps, which are old when history
is replayed. Sampling end offsets costs each master three Kafka requests per source every 2 s, and needs no message between
masters, because committed offsets are in the log. Only a growing backlog starts a throttle, so a new view that catches
up does not. The thresholds are chosen around the 30 s freshness promise and are not tuned.

**The throttle limits a job's tasks across the cluster.** A limit per worker cannot go below one task, which is no limit on
one-core workers.

**A large group is sorted in steps.** `percentile_cont` sorted its group in one call, which held a CPU thread and delayed
cancellation. Moving the sort to another thread would bypass the CPU scheduler. The sorter now partitions ranges of more
than 524,288 rows, one per step. A step can still be a linear pass over the group.

**A query may fill half of the free disk space.** A task writes its whole output before the client reads it, so
`SELECT *` of a cross join filled the exchange store, and other queries then failed.

## Cancellation

From psql's cancel request to its exit, three runs each on 4 workers of 2 cores at load average 169: 13 to 21 ms for a
percentile of 24 million rows, cancelled once its input was read, and 8 to 29 ms for a cross join. The workers' CPU
counters, which arrive every 500 ms, rose by at most 0.41 s in total over the next 2 s.

## Scenarios

These runs used code from before `6420d16`.

```sh
bin/crossdock bench scenario NAME --seed 2 [--disable-defences LIST]
```

[Benchmarks](../docs/benchmarks.md#query-and-batch-scenarios) describes the scenarios. Each column is **one run**, on a 32-vCPU
AMD EPYC machine on which up to three scenarios ran at once on separate CPUs. Every answer and batch output was right.

| `worker-loss`: 1 of 20 workers, 40 queries | Target | Default | No `shuffle_replication` | Also no `partial_recovery` |
| --- | --- | ---: | ---: | ---: |
| Outputs lost without a replica | | 6 | 104 | 74 |
| Finished tasks rerun | At most those | 6 | 102 | **2,453** |
| Latency of queries that lost no work, against before | At most 1.2 | 0.78 | 0.46 | **2.16** |
| Lowest throughput over 10 s, against before | At least 0.7 | 0.89 | 0.80 | **0.45** |
| Batch time, against what the lost core explains | At most 1.15 | 1.03 | **1.34** | **1.97** |
| Before the kill: queries/s; batch time, s | | 21; 18.4 | 33; 11.9 | 37; 9.0 |

The defaults meet every target. When all of the worker's 5% of a shuffle is on its disk only, the batch target is
missed. The default run also had a third less throughput before the kill, which may be the cost of replication.

| `overload`: 2 cores, 120 s | Default | No `lag_throttling` |
| --- | ---: | ---: |
| Queries/s: capacity alone; offered; completed | 20.7; 104; 3.2 | 19.7; 98; 4.2 |
| Refused with 53000: flooding user; light user | 12,178; 0 | 11,414; 0 |
| Median latency, s: flooding user; light user | 13.4; 1.8 | 16.2; 1.6 |
| p95 of the light user, s | 8.9 | 16.5 |
| Events offered, against those made visible | 3.2 | 3.1 |
| Batch runs that ended in the second minute | 2 | 1 |
| Seconds after the overload until the queue is empty; until every event is visible | 10; 127 | 11; 124 |

Both runs meet every target, and count each of 12 million events once. **The throttle does not speed up the streams
here.** Without `fair_queues` and the throttle, on a shared machine, all 35 queries of the light user were refused.

| Other scenarios | Target | Default | Without the defence |
| --- | --- | ---: | ---: |
| `skewed-join`: half on one key against uniform, medians of 3 | At most 1.5 | 0.85 | **1.67** |
| `runaway-query --phase-seconds 12`: p95 beside a cross join, against alone | At most 1.5 | 1.23 | 1.33 |
| The same on 4 cores of a shared machine, at 4 queries/s | At most 1.5 | 1.28 | **1.83** |
| p95 beside a client that stops reading | At most 1.5 | 1.20 | |
| Seconds to cancel: the cross join; that client's query | At most 1 | 0.43; 0.02 | |

**Fair queues** decide the result of `overload`. With one queue, all 35 queries of the light user were refused, as were
the benchmark's own checks. With a queue per user, none was.

**The lag throttle gained the streams nothing:** 30,300 events/s with it and 31,300 without, and 127 s against 124 s to
catch up. We expected a gain. The likely cause is that it limits jobs and tasks, while the minimum CPU shares of queries
and batch jobs stay 25% and 20%, and on two cores one task of each uses those. It should matter on more cores, or when
memory or disks are the limit; that is not measured. It cost a quarter of the query throughput, and halved the light
user's p95.

**One producer could not overload the three views.** It fell behind at 390,000 events/s while they kept up, even with the
history sink. The scenario therefore adds a view with a costly expression.

**Least attained service** lowered the p95 beside a cross join from 1.83 to 1.28 times on 4 cores. On 8 cores the
scenario passed without it too (1.33 against 1.23), so it reproduces the failure only on the smaller cluster. The result
window, which holds back a client that stops reading, has no switch.

**Partial recovery** reran 102 finished tasks after a worker loss, and rerunning every stage of the affected jobs reran
2,453. Throughput then fell to 45% of normal instead of 80%. The full rollback and its switch, `partial_recovery`, were
removed; `86b27377` is the last commit that has them.

**Shuffle replication** reduced the lost outputs from 104 to 6, and the batch job's delay from 1.34 to 1.03 times. Without
replicas, we attribute the delay to the few lost tasks, which rerun at the batch class's 20% share while the rest of the
job waits. A higher share for reruns would shorten that at the expense of queries; it was not built. The run with
replication had 21 queries/s before the kill and the two without had 33 and 37. That difference is not explained by a
profile, and needs alternating runs.

On a shared machine with 10 workers, the throughput and batch targets passed in one run without replication and failed
in another, as the other load changed. The scenario needs an idle machine. Its baseline also needs 90 s of warm-up: after
25 s, queries were twice as fast after the kill as before it.

## Known limit

Permits are fair between users, but CPU time is ordered by job. In the overload, a light user's slowest query took 16 s.

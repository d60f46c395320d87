# The pipelined engine on 200 machines

## Question

One machine and the simulation cannot show real connections, round trips or a blob store at this width. Since `20858241`, tasks, hedging,
derived data, failure detection and checkpoint uploads have all changed. Does the main job keep every check on 200 workers of one core, and what bounds its p95?
The target is 0.4 times the 0.75 s that `20858241` took with the same sizes.

## Result at `49bc4c13`

200 virtual machines of one core and 2.5 GB, 3 masters, 3 brokers and 16 Garage nodes; 8 parts of scale 5; 2 queries/s, 400,000 events/s, the nightly join
and a kill; 160 s measured, one run. The two commits ran on different machines, whose speed varies by up to 2 times, and whose traffic uses their own cores.

| Seconds | `20858241` | `49bc4c13` |
| --- | ---: | ---: |
| p95; p95 of the analysts alone | 0.75; 0.58 | 1.06; 0.82 |
| p95 of short; medium queries | 0.29; 0.82 | 0.23; 1.05 |
| Freshness p99 | 13.5 | 14.2 |
| Kill to the next checkpoint | 11.4 | 2.6 |
| Shuffle requests per query | 2,200 | 4,500 |

Every check held, and each master declared only the one real loss. **We expected a lower p95, and got a higher one.**

- **Reading a shuffle bounds the queries.** A stage that reads about 190 producers took 340 to 760 ms, although each of its tasks used 25 to 115 ms of
  CPU time. Its producers took 100 to 560 ms. Requests doubled, because a consumer now asks as each producer commits.
- **The blob store bounds freshness.** Beside the nightly join's writes, a checkpoint's PUT took 0.6 s on average, and a query's read 0.9 s.
- A worker spent as much CPU time in the JIT compilers (38 s) as in tasks (40 s), and 18 s in network threads.

## Second question

[Relays](shuffle-relays.md) cut a small shuffle's requests in the tests, but a request costs several times more between machines than on one, and a stage
waits for the slowest of 200 processes. What p95 do they give, against `20858241` on the same machines and tables, and what bounds it then?

### Result at `e40a87bf`

The same sizes, with seed 31, 16 Kafka partitions and 8 tasks per view. `20858241` loaded the tables and ran first; the cluster was then upgraded, and kept its disk caches.
Each version had two serial rounds of the templates, 50 s of warm-up and 150 s measured, once. Every check held in both.

| Seconds | `20858241` | `e40a87bf` |
| --- | ---: | ---: |
| p50; **p95**; p99 of 341 queries | 0.20; **1.11**; 2.26 | 0.14; **0.82**; 1.52 |
| p95 of short; medium; heavy; live queries | 0.38; 1.29; 2.37; 0.49 | 0.20; 0.86; 1.30; **2.03** |
| Freshness p50; p99 | 11.0; 26.9 | 5.4; 13.1 |
| Kill to the next checkpoint | 19.1 | 6.2 |
| Nightly join under load; alone | 28.6; 26.7 | 25.4; 25.1 |
| Tasks rerun | 415 | 67 |

The first 75 s of the arrivals, repeated alone, had a p95 of 0.51. **Both targets are missed:** 0.74 times the release instead of 0.4, and 1.6 times the analysts alone instead of 1.3.
The release took 1.11 s here and 0.75 s on the earlier machines, so part of the regression above may have been the machines.

### Stragglers

Workers were about 20% busy, and a scan stage's slowest task took 9 to 18 times the mean task's CPU time: 191 against 14 ms for q10, and 524 against 57 ms for q15.

| Cause | Evidence | Attempt |
| --- | --- | --- |
| Stolen CPU time | In one sample, a dozen machines lost 14 to 25% of the elapsed time to other guests, about as much as they used. Five workers had the slowest task of 82 stages | See below |
| The optimizing compiler | 19 CPU-seconds against 24 in tasks, on one worker | With nice 19 for its thread, the queries alone waited 0.70 instead of 1.02 s for the CPU per CPU-second, and p95 was 0.48 instead of 0.51. That run was later, so more code was compiled. Not adopted: a saturated worker would never compile |
| Young collections | 24 to 204 ms, about every 10 s on that worker. So most wide stages include one | None |
| Many stages | q16 runs 13 in sequence, and its small ones add up to 250 ms | None |

## Third question

The slowest task now bounds each stage. Does leaving the slowest machines out of short stages help, and what do relays gain by themselves?
One machine has no stolen CPU time that differs by worker, so this needs separate ones; 50 are enough.

Commit `4774e634` gave no short scans and no shuffle tasks to the workers whose elapsed time per CPU-second was 1.35 times the median, up to an
eighth of all. [It gained nothing](shuffle-relays.md#results), also with four workers slowed, and `e3e9f3d6` removed it. The trial was weak: the busy loops did not slow the other variants either,
and only this variant's placement could not reuse the aggregates that the others had stored. Stolen time stops a whole machine, which a busy loop does not imitate.

## Fourth question

The storm no longer shows with five cold workers per core on one machine, which cannot hold 1,000 workers. With 1,000 nodes and the same data per worker,
does every check hold through the loss of a worker and of the leader, and is p95 within 1.5 times that on 200?

### Result at `aa1321f0`

Only 500 machines were available: 420 workers, 72 Garage nodes and 17 parts of scale 5. A worker was killed at 125 s, and the leader 15 s later; the clients used another master.
300 workers joined after the load, so one scan of all columns preceded the two serial rounds. Above 256 machines, this network delays the first packet to a peer by up to seconds.

**p95 was 13.1 s, and p50 0.80 s.** It was 9.9 s before the kills. **Answers, views and freshness were not checked:** we had prepared the expected results of 400 of the 435 arrivals, and the
benchmark ended without a report. None of its 453 statements failed, and each master declared only the one real loss. The nightly join took 31 to 49 s, and 25 s alone.

| Observation | 200 workers | 420 workers |
| --- | ---: | ---: |
| Tasks of a full scan | 191 | About 370 |
| Bytes that q15 shuffled from the events table, median | 0 | 4.9 GB |
| q14; q15, median seconds | 0.23; 0.75 | 13.8; 11.0 |
| Shuffle requests per query | 1,300 | About 32,000 |
| Reads that fell back from a relay | 10 | 22,000 |
| Retried tasks; on 420 workers since the start | 67 | 28,000 of 206,000 |

The bucketed copies did not stay complete: the leader logged 27 builds, most of them of the same parts, and the heavy queries shuffled between all pairs of workers. The starvation factor repeatedly reached 3.
Nearly all retries belonged to q14, q15 and the nightly join, which read copies, and 25,000 were table scans. Each further missing bucket restarts every scan task of its part (`ProjectionOutput.shuffleBuckets`).

The likely cause is a feedback loop, which no experiment has confirmed. About 50 workers got no scans, close to the limit of an eighth for [slow workers](slow-workers.md). An avoided worker's buckets count as lost, and with an eighth avoided,
one bucket in 64 has lost both holders: about six here. Each missing bucket makes queries and the builder scan the table, and that load makes other workers look slow.
The next step is to let an avoided worker keep its buckets, and run their tasks when it is the last holder. A job should also restart a scan at most once.

### Causes in the scheduler

The guess above was incomplete. A bucket that is missing when a job starts costs one scan and no retry, so avoidance alone cannot explain the retries.
Four defects each have a test in `ProjectionInputsTest` or `CopyPolicyTest` that failed before. Their shares of the 13.1 s are unknown.

| Defect | Change | Its own effect, in its test |
| --- | --- | --- |
| An avoided worker's buckets counted as lost. Builds precede transfers, so the leader ran 11 builds before the first transfer, and first transferred a part of the events table after 5 minutes. Until then, one avoided owner was enough | A slow worker keeps its buckets. A slow or reserved worker runs the tasks for which no other worker has as many rows | No scan instead of one |
| A copy needed at least as many buckets as there were workers in service. With one core per worker, the end of one avoidance could discard every copy | Only the factor of 2 bounds the count | No build for the 420th worker, instead of the whole table |
| Hedging let any worker take a suspect's pending tasks, although a busy worker had their replicas | They move to the replica first | No attempt on a worker without the bucket |
| Each further missing bucket restarted the scan | The second scan outputs the buckets of all uncommitted tasks | Two scans for three losses, instead of three |

The costs: a slow worker delays builds, and the queries on its buckets until those have replicas. A second scan can write most of a full shuffle.
Shuffling every bucket at the first miss would be simpler, but would make the loss of one worker cost a shuffle between all pairs.

These changes were reverted before `5caccb41`, and are active again with [five further fixes](bugs/recovery-of-bucketed-copies-fed-itself.md). No run on separate machines has followed.

Four fault scenarios without worker faults logged 119 missing buckets beside 1,172 builds. Their tables change constantly, so builds probably
replace parts that running queries have planned to read. Replaced parts now stay for the jobs that are running.

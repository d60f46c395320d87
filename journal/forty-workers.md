# The cluster run after the redesigns

## Questions

Written before the machines started.

1. What is the analysts' p95 on 40 separate workers after 10 minutes of warm-up under load, and in the first 5 minutes after the load? At `75268793` they were 63.5 s and infinite.
2. Do all conditions hold at 200,000 events/s?
3. Which costs grow from [8 workers](trial-runs.md) to 40 at the same data per core: the tail of a stage, the requests of a shuffle, the builds of projections, or the checkpoints?

The trial cannot answer these, because it has a fifth of the peers per stage and of the events.

## Method

`bench mixed --preset cluster` at `963f0f36` with default settings, by the steps in [Benchmarks](../docs/benchmarks.md#the-cluster-run): 40 workers of one core and 4 GB, 48 Garage nodes, 3 masters and 3 brokers of 2 cores, and a client of 8.
The machines' speeds differ by up to 2 times, and their traffic [uses their cores](time-outside-tasks.md#the-machines-limits). The history is 6.8 billion events. Loading took 654 s, and the machines 117 core-hours.

- **Run 1,** seed 74, began 70 s after the load, with `--warmup-seconds 600` and a producer on a further machine.
- **Run 2,** seed 75, followed on the same processes, with `--warmup-seconds 40`. **It is a second sample of the steady state, not a second cold start.** The client produced the events, and another worker was killed.
  The first one's replacement may still have been filling its shards.

Nothing was tuned on either seed.

## Results

**Every condition holds in both runs, and p95 is 4.2 and 5.8 s, against a target of about 4.** All 699 statements succeeded; 576 answers, 21 batch outputs and all views of 248 million events were right.
Run 1's sample was favourable: 11 of its 147 queries were heavy instead of a tenth, and 6 of those were q14, the cheapest.

| Times in seconds | Target | `75268793` | Run 1 | Run 2 |
| --- | --- | --- | --- | --- |
| **p50; p95; p99** | p95 4 | 6.1; 63.5; infinite | 0.36; **4.2**; 10.7 | 0.34; **5.8**; 9.4 |
| p95 of short; of medium queries | 0.5; 2 | 23; 72 | **0.78; 4.2** | **0.78; 5.8** |
| Heavy: p50; slowest | | | 2.6; 14.6 | 2.9; 11.9 |
| p95 in the 60 s after the kill; slowest | 1.5 times that before | | **10.7**; 14.6 | 5.8; 9.4 |
| First 300 s: p50; p95; p95 of short queries | p95 30; 1 | 83; infinite | 1.7; **124; 7.1** | |
| Second 300 s: p50; p95 | | | 0.36; 6.8 | |
| Idle cluster: p95 of short; of medium queries; q15; q16 | | | 0.50; 3.0; 3.8; 2.7 and 3.3 | |
| Nightly join alone; under load | 35; twice that | 115; 371 | 30; 35 | **39**; 38 |
| Freshness p99; outside the recovery | 2 | 24 | **14.0; 7.5** | **5.8; 6.0** |
| From the kill to the next checkpoint of every view | 60 | | 22.7 | 3.0 |
| Reads from peers; device bytes per byte needed | 2%; 1.15 | 15 to 29%; 1.8 | **5.9%**; 1.05 | **6.1%**; 1.02 |
| Bytes sent per shuffled byte | 1.1 | 1.7 | 1.00 | 1.02 |
| Busy time outside tasks, of all core time | 18% | 53% | **31%** | **32%** |
| Tasks rerun | | | 141 | 133 |

The target for the time outside tasks assumes one nightly join; these runs each had seven.

## Where the time goes

Times are medians in seconds since the submission. The limits are those calculated for `75268793`, whose plans did more work. Shares cover all cores from the stage's start until 90% of its workers had finished, other jobs included.
"Sending" is the network threads, the kernel and the tunnel. The first number of a row is its run.

| Phase (executions) | Job took | Limit | Task CPU per core | 50% | 90% | Last | Tasks | Sending | File threads | JIT, GC | Stolen | Idle | The last worker, against the median |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 1: nightly join and write (7) | 35.3 | | 5.6 | 32.0 | 33.6 | 35.0 | 31% | 15% | 9% | 5% | 5% | 34% | 0.7 times the rows |
| 1: q15, aggregation and join (3) | 6.3 | 2.1 | 1.9 | 5.8 | 6.0 | 6.2 | 56% | 15% | 11% | 8% | 7% | 1% | Half of the rows, in the same CPU time |
| 1: q16, scan (2), both 52 s after the kill | 10.5 | 2.2 | 1.2 | 3.3 | 4.1 | **10.5** | 46% | 14% | 17% | 10% | 6% | 6% | 0.3 and 1.9 times the rows |
| 1: q10, final groups (11) | 3.3 | | 0.7 | 2.1 | 2.8 | 3.3 | 36% | 26% | 9% | 6% | 12% | 9% | The same rows, 1.3 times the CPU time |
| 1: q11, window (5) | 3.1 | | 0.6 | 1.7 | 3.1 | 3.1 | 35% | 20% | 8% | 6% | 8% | 21% | 1.2 times the rows |
| **1: all queries** | p95 4.2 | 2.1 | | | | | 29% | 15% | 10% | 4% | 5% | 35% | |
| 2: q14, join (5) | 1.5 | 0.6 | 0.6 | 1.1 | 1.2 | 1.4 | 60% | 11% | 12% | 8% | 5% | 3% | Half of the rows |
| 2: q15, aggregation and join (4) | 7.2 | 2.1 | 2.1 | 6.4 | 6.8 | 7.1 | 56% | 14% | 13% | 7% | 7% | 1% | Half of the rows |
| 2: q16, scan (5) | 4.7 | 2.2 | 1.1 | 3.3 | 4.1 | 4.6 | 51% | 13% | 16% | 6% | 6% | 6% | A quarter of the rows, in the same CPU time |
| **2: all queries** | p95 5.8 | 2.1 | | | | | 32% | 16% | 10% | 4% | 6% | 31% | |
| **1: the first 300 s** | p95 124 | | | | | | 32% | 26% | 9% | 14% | 11% | 7% | |

| GB in 300 s of run 1 | First | Measured |
| --- | ---: | ---: |
| Asked of the shard stores; read by the devices | 633; 703 | 655; 727 |
| Read from peers; on a worker that is not a replica | 8; 2.5 | 39; 30 |
| Sealed segments; whole replicas of them | 119; 2.1 | 25; 0.3 |
| Written to the blob store; read from it | 9; 8 | 82; 35 |
| Sent by the machines; in million packets | 221; 11.3 | 167; 8.1 |

**The cold start takes as long as on 8 workers.** The projections were complete after 300 s: seven parts of the events took 28 to 41 s and 148 CPU-seconds each, and the one part of the route plans 251 s and 331.
q14 and q15 waited for them, for 109 to 277 s, and the backlog was gone after 350 s. The first nightly join took 394 s, and the second 96 s, with the build of its own projection.

## What stands in the way

1. **q15 is the p95.** It needs 2 s of every core in tasks, and 3.8 s alone. Beside the other work it takes 6 to 7 s, with no idle time and no tail, so only less work helps.
2. **The streams run on 8 of the 40 workers,** as many as the topic has partitions. In run 1 the busiest of them had 8% idle time against a mean of 35%, and spent 29% on sending against 15%.
   It was the last worker of many stages, as was the machine with the most stolen time, although claims gave both a quarter to two thirds of the median's rows.
3. **The minute after the kill.** In run 1, two q16 waited 4 and 10 s for their last worker. The streams restarted at once, but two checkpoints took 11 and 13 s, until a slow worker was avoided. Neither cause was traced, and run 2 did not show that stall.
4. **Medium queries pay for their shuffles.** q10 and q11 send 1.2 to 2 GB, and their second stage takes two thirds of their time.
5. **Reads from peers rose to 6%,** from 1.3% in the first 300 s. Three quarters are on workers without the shard. The five workers with the most such reads all ran the streams; the statements were not identified.
6. **The first 5 minutes** are the builds: 1,370 CPU-seconds in tasks, and about as much for their bytes by the costs above. A declared bucket key was not measured.
7. **A refill is slow.** The empty worker had 12 of its 50 shards after 150 s.

A resize and a drain under load, and a restart of all workers at this width, were not measured.

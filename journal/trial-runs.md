# The trial on 8 separate workers

## Questions

Written before the first cluster started.

1. Do 8 workers of one core, with the user's data per core, show the collapse that 40 did: a p95 of a minute, a quarter of the cores for tasks, reads from peers
   and 1.7 transfers per shuffled byte? If so, a trial of 44 cores can replace a run of 176 for daily questions.
2. Do the cluster's own counters give the same picture as sampling `/proc` from outside did?
3. What do the placement map, the shard store and claims change in that table, on the same arrivals?

One machine cannot answer these, because its page cache holds the history and its loopback costs almost nothing.

## Method

`bench mixed --preset trial --seed 71`, by the steps in [Benchmarks](../docs/benchmarks.md#the-cluster-run), **one run per commit**, each on new virtual machines whose speeds differ: 8 workers of one core, 4 GB and 24 GB of disk,
10 Garage nodes, 3 masters and 3 brokers of 2 cores, and a client of 4. Their traffic passes tunnels that cost about 21 ns of CPU time per byte, ten times what a network card would.
The history is 1.36 billion events in 37 GB. The load starts under a minute after the tables are complete, so the first 300 s are the warm-up. A worker is killed 150 s into the measured 300 s.

## Before: `75268793` with the counters (`f447863e`)

**The trial collapses, and worse than the run on 40 workers,** which had been given 11 minutes to build its copies. 161 of 312 queries had finished at the end, and all 40 connections were taken before the warm-up ended.
All 175 answers, both batch outputs and all views were right. Loading took 588 s. The run took 22.5 core-hours.

| | First 300 s | Measured 300 s | Idle cluster afterwards |
| --- | --- | --- | --- |
| All queries: p50; p95, s | 46; infinite | Infinite | |
| Short: p50; p95 | 18; 288 | Infinite | p95 6.3 |
| Medium: p50; p95 | 176; infinite | Infinite | p95 4.9 |
| Heavy | Infinite | Infinite | q14 18 |
| Nightly join, s | 668, for the whole run | | 154 |
| Freshness p50; p99, s | | 2.9; 16.5 | |

| Share of the workers' cores | Tasks | Network threads | File threads | JIT, GC | Kernel and tunnel | Stolen | Idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| First 300 s | 31% | 8% | 14% | 15% | 18% | 12% | 1% |
| Measured 300 s | 32% | 7% | 15% | 13% | 19% | 12% | 0% |

These shares held in every stage, and on every last worker, to within 4 points. Times below are medians in seconds since the submission; with 8 workers, 90% is the last one.

| Phase (executions that finished) | Job took | Queued | Task CPU per core | 50% | Last | The last worker |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Nightly join: scan of the events (1) | 667 | 0 | 34 | 198 | 516 | 1.4 times the rows; the stage spans the kill |
| Nightly join: join and write (1) | | | | 664 | 667 | 1.1 times the rows |
| q14, join (3) | 252 | 134 | 7.3 | 244 | 252 | The same rows |
| q15, aggregation (1) | 205 | 14 | 14.2 | 150 | 161 | 0.4 times the rows |
| q16, second scan (1) | 316 | 226 | 4.7 | 301 | 314 | 1.1 times the rows |
| q09, a medium query (6) | 176 | 90 | 0.9 | 117 | 176 | 0.7 times the rows, and the same worker all 6 times: its tasks waited for its core |

| GB in 300 s | First | Measured |
| --- | ---: | ---: |
| Asked of the disk caches; of segment files | 108; 11 | 115; 13 |
| **Read by the devices** | **245** | **277** |
| Read from a peer's cache | 18.7 (17%) | 15.6 (14%) |
| Written to disk caches | 23 | 20 |
| Sealed segments; read by other workers; sent as replicas | 16.5; 9.2; 5.1 | 12.0; 8.7; 4.1 |
| Derived data written | 0.7 | 0.8 |

The devices' read-ahead is 8 MiB on these machines, which fits their 2.1 bytes per byte asked for. No bucketed copy was ever read.

Checkpoints took a median of 1.4 s and 1.6 CPU-seconds: 0.26 s to compute and 0.22 s to write in the sources, 0.59 and 0.37 s in the keyed tasks, 0.13 s for the metadata and 0.02 s for the log.
Their p99 was 5.8 s, so the streams did not share the collapse.

**Answers.** The trial shows the same shares and the same byte ratios as 40 workers did (tasks 25%, reads from peers 15 to 29%, 1.8 device bytes), so it can stand in for them.
It also shows a bound that no scheduler can move. Without projections, q14, q15 and q16 take 59, 114 and 38 CPU-seconds in tasks, so the heavy arrivals alone need about 1,100 of the 2,100 CPU-seconds that 300 s offer.
With two more seconds of byte costs for each second of tasks, the offered load is about twice the capacity, and the builder that would lower it never gets a turn.

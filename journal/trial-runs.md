# The trial on 8 separate workers

## Questions

Written before the first cluster started.

1. Do 8 workers of one core, with the same data per core, show the collapse that 40 did: a p95 of a minute, a quarter of the cores for tasks, reads from peers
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

## After the redesigns, from a new load: `afec5909`

This commit has the placement map, the shard store, claims, projections in the shards, range copies and new kernels. **Their gains are not separated.** The arrivals were the same; the machines were new, and some lacked AVX-512.

**It is still overloaded.** 247 of 312 queries had finished after 590 s, against 161, and 40 never did. All 271 answers, both batch outputs and all views were right. Loading took 604 s, now with second replicas.

| | First 300 s | Measured 300 s | Idle cluster afterwards |
| --- | --- | --- | --- |
| All queries: p50; p95, s | 3.4; 337 | 25; infinite | |
| Short: p50; p95 | 1.3; 34 | 5.9; infinite | p95 0.56 |
| Medium: p50; p95 | 69; 228 | 95; infinite | p95 5.1 |
| Heavy: p50 | 350 | Infinite | q14 8.7, beside the builds |
| Nightly join, s | 578, for the whole run | | 70 |

The new tables showed three causes while the run was still going. Each is a matter of coordination, not of bytes.

| Observation | Cause | Change |
| --- | --- | --- |
| Lookups of 0.3 CPU-seconds took 34 to 66 s. `system.stage_workers` showed that one's tasks had *started* 60 s after its submission | A worker of one core ran at most 16 query tasks. Claimed tasks last for a whole stage, and jobs that share a core equally end together | A job without a running task is bounded only by the memory slots, here 66. Claimed tasks also became shorter |
| Two builds got 9 CPU-seconds in 60 s. A part of 124 million rows took 39 to 130 s under load, and 9 to 13 s on the idle cluster | A build was a query, and the query with the most CPU time runs last. Those that waited for it kept the load high | Builds have a CPU share of their own, with twice the weight of the default group |
| q14 and q15 ran with 2 of 11 parts, and medium queries were queued for minutes behind them | They decided by their shuffled bytes whether to wait, and those are few. Admission counted data as uncached until a query had read it | Statements count their scan, and admission allows for what the load has stored |

Our first guess for the lookups was a slow worker, because they all ended at once. All eight workers had the same collector, task and stolen time.

The load sent 158 GB for 37 GB of tables: 40 to the store, 44 to second replicas, 35 forwarded to first ones, 23 read from peers, and 13 as replicas of the writers' spills.

## After a restart, with complete projections: `16d32a7f`

The same machines and tables. All masters and workers were stopped and started on this commit, which has the three changes above, and the load began a minute later with seed 72. **The projections had been completed on the idle cluster and survived the restart,
and this seed has 268 arrivals instead of 312.** So the run shows the steady state. It does not show whether the changes let a new cluster reach it, and it is no measurement of their own gains.

**Every condition holds, and p95 is 13.8 s, against a target of 4 and a calculated limit of about 2.** All 325 statements succeeded, and 272 answers, 9 batch outputs and all views were right.

| | First 300 s | Measured 300 s | Idle cluster | Target |
| --- | --- | --- | --- | --- |
| All queries: p50; p95; p99, s | 2.2; 52; 80 | **0.54; 13.8; 26.8** | | p95 4 |
| Short: p50; p95 | 0.81; 20 | 0.23; 1.5 | p95 0.28 | p95 0.5 |
| Medium: p50; p95 | 16; 52 | 5.3; 13.6 | p95 3.2 | p95 2 |
| Heavy: p50; slowest | 42; 96 | 13.4; 27.6 | q15 5.3, q16 6.4 | |
| p95 in the 60 s after the kill | | 23.8 | | |
| Nightly join, median | 86 | 51 | 27.7 | 35 alone, and twice that |
| Freshness p50; p99 | | 2.3; 11.9, or 4.5 outside the recovery | | p99 2 |

Measured interval; times are medians in seconds since the submission. The limits are those calculated for 40 workers of the same density. Shares cover all cores from the stage's start to its end, other jobs included.
"Sending" is the network threads, the kernel and the tunnel.

| Phase (executions) | Job took | Limit | Task CPU per core | 50% | Last | Tasks | Sending | File threads | JIT, GC | Stolen | Idle | The last worker |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Nightly join and write (5) | 50.8 | | 7.3 | 49.1 | 50.6 | 39% | 18% | 12% | 8% | 7% | 15% | 1.08 times the rows. The writers waited for 97 task-seconds, mostly for the store |
| q14, join (5) | 18.8 | 0.6 | 1.3 | 5.2 | 18.8 | 46% | 20% | 12% | 11% | 8% | 1% | 1.1 times the rows. Three runs also scanned the events until 17 s, probably for missing buckets; the two fastest took 2.7 and 5.7 s |
| q15, aggregation and join (4) | 10.9 | 2.1 | 2.9 | 9.2 | 10.4 | 44% | 22% | 12% | 10% | 8% | 3% | The same rows and CPU time |
| q16, second scan (4) | 8.7 | 2.2 | 3.5 | 6.3 | 8.4 | 52% | 17% | 12% | 10% | 7% | 1% | The same rows and CPU time |
| q11, a medium query (4) | 8.0 | | 0.5 | 6.1 | 8.0 | 35% | 27% | 13% | 9% | 12% | 2% | The same rows; always the same worker, which sent for 33% of its time |
| **All queries** | p95 13.8 | 2.1 | | | | 38% | 19% | 13% | 8% | 7% | 14% | |

## The first three runs side by side

| Measured 300 s | Before | After a new load | After the restart |
| --- | ---: | ---: | ---: |
| Task CPU-seconds | 753 | 1,000 | 896 |
| Other busy CPU-seconds, per task second | 1.74 | 1.08 | 1.06 |
| Asked of local disks; read by the devices, GB | 127; 277 | 145; 161 | 141; 152 |
| Device bytes per byte asked for | 2.18 | 1.11 | 1.08 |
| Read from peers, GB; share of the cache reads | 15.6; 14% | 11.1; 8% | 9.5; 7% |
| Written to the disk caches, GB | 20 | 13 | 12 |
| Sealed segments; whole replicas, GB | 12.0; 4.1 | 15.3; 4.0 | 5.2; 1.2 |
| Sent by the machines, GB | 35 | 37 | 30 |
| Checkpoint duration p50; p99, s | 1.4; 5.8 | 1.0; 3.1 | 0.9; 2.8 |

The device ratios here are computed from the counters. The reports of the last two commits print 1.06 and 0.79, because they count the reads of projections twice.

**The collector.** A heap of 2,500 MB was below the range of the [options for medium heaps](dense-run.md), and marked continuously: 47 of one worker's 92 collector seconds. In the last run, workers 1, 3, 5 and 7 had those options.
After about 440 s they had spent 12.8 to 13.4 s in the collector, and the others 21.9 to 23.9 s: a gain of 2% of a core, with 10.5 full collections against 7.5. The launcher now sets them from 2,500 MB.

## From a new load again: `e48a7434`

**Question.** Does a cluster recover from the cold start under load, now that builds have their own CPU share, heavy statements wait for them, and busy workers no longer take the scan tasks of available replicas?
The run used seed 71 on new machines, all workers with AVX-512, and a report patched to count the reads of projections once. Loading took 542 s, and the arrivals began about 45 s later.

**It does not recover within 600 s.** The projections of q14 and q15 were complete after 247 s, but the cores stayed busy and the queue remained. 258 of 312 queries had finished after 590 s, against 247 on `afec5909`.

| | First 300 s | Measured 300 s | Idle cluster afterwards |
| --- | --- | --- | --- |
| All queries: p50; p95, s | 4.8; 353 | **8.5; infinite** | |
| Short: p50; p95 | 1.8; 63 | 1.1; 19 | p95 0.32 |
| Medium: p50; p95 | 83; 133 | 85; infinite | p95 3.2 |
| Heavy: p50 | 365 | Infinite | q14 4.5 and 13.8 |
| Live: p50; p95 | 1.9; 37 | 1.5; 20 | |
| Nightly join, s | 363 | 165 | 31.1 |
| Freshness p50; p99, s | | 2.3; 4.7, or 3.8 outside the recovery | |
| Checkpoint duration p50; p99, s | 1.0; 2.0 | 1.1; 2.9 | |

**Two checks failed.** 33 of 351 statements were unfinished at the end, 22 heavy and 11 medium queries, and the nightly join took 5.3 times its time alone, against a limit of 2.
The others held: all 278 answers, 3 batch outputs and all views were right, the producer kept its rate, and the streams resumed 4.5 s after the kill.

| Share of the workers' cores | Tasks | Network threads | File threads | JIT, GC | Kernel and tunnel | Stolen | Idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| First 300 s | 41% | 7% | 10% | 15% | 16% | 11% | 1% |
| Measured 300 s | 43% | 6% | 12% | 11% | 16% | 12% | 0% |

Times are medians in seconds since the submission, which follows a statement's wait for projections.

| Phase (executions that finished) | Interval | Job took | Queued | Task CPU per core | 50% | Last | The last worker |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| Nightly join and write (1) | First | 360 | 0 | 21.6 | 351 | 360 | 0.9 times the rows |
| q14, join (3) | First | 286 | 200 | 4.1 | 276 | 286 | The same rows |
| q15, scan and aggregation (1) | First | 260 | 80 | 9.9 | 183 | 206 | The same rows |
| q16, second scan (4) | First | 120 | 14 | 3.8 | 113 | 117 | The same rows |
| Nightly join and write (1) | Measured | 139 | 0 | 8.0 | 134 | 139 | The replaced worker, with 0.2 times the rows |
| q10, scan (3) | Measured | 287 | 158 | 0.8 | 245 | 271 | 0.6 times the rows, and the same worker all 3 times |
| q11, a medium query (6) | Measured | 89 | 0 | 0.5 | 62 | 88 | The same rows |

| GB in 300 s | First | Measured |
| --- | ---: | ---: |
| Asked of the disk caches; of segment files | 113; 13 | 167; 11 |
| Read by the devices; per byte asked for | 140; 1.12 | 202; 1.13 |
| Read from a peer's cache | 12.0 (11%) | 17.0 (10%) |
| Read on a worker that is not a replica | 11.3 | 15.2 |
| Read from projections | 0 | 20.4 |
| Written to disk caches | 20 | 15 |
| Sealed segments; read by other workers; sent as replicas | 23.0; 19.2; 1.9 | 25.3; 11.3; 5.1 |
| Sent by the machines | 45 | 46 |

| Projection | Build time of each part, s | Complete after, s |
| --- | --- | ---: |
| Events, 3 columns, one part of 91 million rows; its `use_count` stayed 0 | 16 | 58 |
| Route plans, 2 parts of about 89 million rows | 46, 47 | 135 |
| Events, 5 columns, 11 parts of about 124 million rows | 26, 20, 30, 18, 16, 12, 12, 12, 14, 13, 12 | 247 |
| Events, 11 columns, one part of 91 million rows; its `use_count` stayed 0 | 25 | 449 |
| After the kill: 128 lost buckets of 9 parts | 0.9 to 5.6 | 510 |

**Builds now progress under load:** a part of 124 million rows took 12 to 30 s, against 39 to 130 s. The remaining observations were not traced to their causes.

- **Heavy statements waited, and still shuffled both tables.** Three that arrived at 42 to 57 s were submitted at 135 s, when the route plans were complete but the events had at most 3 of 11 parts. They were then queued for 80 to 200 s.
  Two more were submitted at 248 s, just after the last part, and also had separate scan stages for both tables; that q15 took 107 CPU-seconds. No q14 or q15 that arrived after 161 s finished.
- **The admission queue did not drain.** It held 5 queries at 200 s, 13 at 290 s, 21 at 440 s and 17 at 595 s, all because "other large jobs are running". Between 9 and 25 queries were running at those times.
- **Second replicas lag.** Some parts of the events had no replicated bucket at 440 s, over 3 minutes after the last build. The kill then lost 128 buckets, and the workers counted 62 misses. No part had more than 96 of 128 buckets replicated at 595 s.

The run took 21 core-hours.

## What stood in the way after these runs

1. **Heavy queries are too slow even alone.** q15 and q16 take 23 and 28 CPU-seconds in tasks, which is 3 to 3.5 s on 8 cores, and 5.3 and 6.4 s with their reads. A p95 of 4 s needs about half of that work.
2. **Half of the busy time is still outside tasks.** Of the 30 GB sent, 12 go to the store, 9.5 are reads from peers, 3.8 fill replicas and 3.6 are shuffles.
   Most reads from peers are scans on a worker without the shard. q11 runs as 16 key ranges, which ignore the map; the other sources were not traced.
   The file threads' 13% was not divided between the disk and the blob store's client.
3. **The minutes after the kill.** Four of the six heavy queries over 17 s arrived in the 65 s after it, and the workers counted 7 missing buckets. Only 112 to 118 of each part's 128 buckets had been reported with a second replica when the run began; why was not traced.
4. **A restart costs 5 minutes.** The compiler took 11% of the cores in the first 300 s, and the tasks ran slower code meanwhile.
5. **A start from a new load stays overloaded** for at least 600 s, although its projections are complete after 247 s. Items 1 to 4 describe the run after the restart.

The first three runs together took 55 core-hours. Starting the machines and generating the files takes 4 minutes, the load 10, and the run with its checks 14.

## Four runs on the same machines

[The questions](time-outside-tasks.md#questions) were where the time outside tasks goes, and whether a cold start now recovers. To afford four runs, the cluster had one master, and brokers and Garage nodes of **one core**.
Those stores bound the nightly join, which took 38 to 44 s alone instead of 28 to 31, and so left the queries more CPU time. Loading took 625 s, and the machines 31 core-hours.

A *cold* run started from a copy of the master's directory as of the load's end, with every later file removed from the workers' stores, and with new processes. Runs 5, 6 and 8 have the same arrivals, of seed 73.
Each commit has many changes, **whose gains are not separated.** Runs 5 to 7 carried profilers, and runs 5 and 6 other collector options on some workers.

| Times in seconds | 5: cold, `87608c35` | 6: restart with projections, `07218cb1` and the cache's index | 7: the same processes, seed 76 | 8: cold, `fe9258ad` and the entries' index |
| --- | --- | --- | --- | --- |
| Warm-up; measured | 300; 300 | 200; 240 | 20; 160 | 300; 200 |
| A worker was killed | Yes | Yes | No | No |
| Warm-up: p50; p95; p95 of short queries | 6.0; 203; 11.2 | 1.8; 35; 8.3 | | 2.5; 116; 9.4 |
| Projections complete; last query of the backlog ended | 365; 475 | | | 262; 345 |
| **Measured: p50; p95** | 1.2; **45.9** | 0.38; **5.6** | 0.18; **4.2** | 0.44; **8.9** |
| p95 of short; of medium queries | 2.9; 29.6 | 0.78; 5.5 | 0.76; 6.7 | 0.89; 8.9 |
| Heavy: p50; slowest | 46; 149 | 5.2; 10.7 | 3.5; 4.5 | 7.4; 35 |
| Nightly join under load; alone | 230; 40 | 74; 38 | 55 to 61 | 90; 44 |
| Freshness p99; outside the recovery | 13.5; 4.7 | 11.5; 4.7 | | 4.9 |
| Tasks; other busy time; stolen; idle | 39%; 45%; 9%; 7% | 33%; 40%; 7%; 19% | 25%; 33%; 7%; 35% | 37%; 37%; 6%; 20% |
| Reads from peers | 1.9% | 3.4% | | |
| Checks | The nightly join took 5.7 times its time alone | **All held** | **Answers not compared** | The nightly join took 2.06 times |

No compared answer was wrong, and no statement failed. **A cold start now recovers,** after about 6 minutes. Until the projections are complete, heavy queries wait for up to 208 s, and the first nightly join takes 355 to 407 s.

On the idle cluster at `cd5885b2`, q14, q14, q15 and q15 in turn built both tables twice, because q15 needs two more columns: 90 s and 109 s, with 17 and 25 GB sent. Under the mixed load, both demands were known before the first build.

# Measurements up to the release `20858241`

These figures precede tasks with several drivers and the current stream runtime. [Performance](../docs/performance.md) has the current ones.
A figure without a range is from a single run. Times are in seconds.

## Targets

| On separate machines | Target | Measured | Result |
| --- | --- | --- | --- |
| p95 of the cluster run, against the analysts alone | 1.5 times | 1.2 to 1.3 times | Met |
| The same for short queries | 2 times | 1.0 to 1.4 times | Met |
| p95 of the cluster run, against Trino with no other load | A tenth | A twentieth of Trino's best run | Met, against a Trino that was not warm |
| p95 of the analysts alone, against 4 workers with an eighth of the data | 1.25 times | 1.29 times their 0.173 | Missed |
| The same with the same 1.4 GB | 0.5 times | | Not measured |
| p95 with a slow worker, against the cluster run | 1.3 times | 1.5 times, in [a run that failed two checks](slow-workers.md) | Missed |
| p95 with small memory; with a weak store | 2.5; 1.3 times | [Neither run completed](cluster-run.md#full-size) | Not measured |
| p95 in the first minute after a restart | Twice the warm value | 3 to 10 times, [on 8 workers](cluster-cache.md) | Missed |
| Nightly join alone | 80% of the store's roofline | At best 59%, on 8 workers | Missed |
| Freshness, p99 | 5 | 10.1 to 14.8 | Missed |
| Kill to the next checkpoint | 5 | 4.6 to 7.5 | Missed |

| On one machine | Target | Measured | Result |
| --- | --- | --- | --- |
| p95 of the reference run, against DuckDB with no other load | A third | 0.45 times | Missed |
| p99, the same | Half | 0.49 times (0.35-0.64) | Within the noise |
| p95 of each class against an idle cluster, with the kill | 2 times | Short 2.5, medium 1.3, heavy 2.3 | Met for medium queries only |
| The same without the kill | 1.5 times | | Not measured |
| Slowest query after the kill | 3 above its idle time | 0.56 | Met |
| Nightly join under load | Twice its time alone | 1.2 times | Met |
| Freight templates, against DuckDB's native format | Half | 0.53 times | Missed |
| A workload never tuned for, against DuckDB on Parquet | Geometric mean 0.5; no statement above 1.5 | 0.89; 3.3 | Missed |
| Short queries, against DuckDB on Parquet | 1 times | 0.34 to 0.82 times; q06 1.4 | Missed for q06 |
| Nightly join, against DuckDB on Parquet | Half | 0.80 times | Missed |
| Three views, events per CPU-second | 8 times Flink's | 2.5 to 3.8 times Flink's figure from a separate measurement | Missed |
| Freshness, p99 | 5 | 2.7 | Met |
| Kill to the next checkpoint | 5 | 1.7 | Met |

TPC-H, the large run, a freeze, and runs without the column cache or with a tenth of the memory have been measured only on
[earlier code](earlier-measurements.md).

## The cluster run

[Benchmarks](../docs/benchmarks.md#the-cluster-run) has the commands. The run has 400 million rows of history, 2 queries/s, 400,000 events/s and
the nightly join back to back. Each node is a virtual machine with about 140 MB/s of network and 200 MB/s of disk bandwidth: 32 workers
of 4 cores and 12 GB, 3 masters, 3 brokers and 12 Garage nodes. Each run loads a new cluster, warms up for 60 s, and measures 507 queries
of seed 41 in 240 s. Halfway through, one worker is killed, and an empty one starts 30 s later. The history fits the workers' caches.

| Measure, on 2027-01-08 | `42b183e5`, run 1 | Run 2 | Run 3 | Previous release, `6420d16` |
| --- | ---: | ---: | ---: | ---: |
| p50 | 0.072 | 0.062 | 0.061 | 26.7 |
| **p95** | **0.299** | 0.289 | 0.267 | Unfinished |
| p99 | 0.60 | 0.48 | 0.49 | Unfinished |
| Short queries: p95 | 0.100 | 0.088 | 0.072 | |
| Medium queries: p95 | 0.31 | 0.30 | 0.25 | |
| Heavy queries: p95 | 0.75 | 0.53 | 0.62 | |
| Queries on live views: p95 | 0.21 | 0.17 | 0.16 | |
| The 60 s after the kill: p95; maximum | 0.34; 0.95 | 0.38; 0.72 | 0.31; 0.55 | |
| Nightly join under load: median | 33.7 | 33.5 | 41.5 | 83 and 136 |
| Nightly join alone, once after the run | 42.1 | 30.2 | 46.4 | 53 to 65 |
| Append to visible: p99; maximum | 10.1; 12.1 | 11.3; 13.4 | 14.8; 17.7 | 55.1 (p99) |
| Kill to the next checkpoint | 5.1 | 4.6 | 7.5 | 19.3 |
| Tasks rerun | 0 | 0 | 7 | 1,989 |
| Task CPU: stream; interactive; batch | 186; 915; 1,696 | 183; 876; 1,638 | 164; 841; 1,103 | |
| Largest delay of the producer | 3.2 | **17.7** | **16.5** | **14.3** |

In runs 1 to 3, every answer and batch output was right, and each of 120 million events was counted once. **Only run 1 passes every
check**: in the others, the producer fell behind its schedule. Run 3 used a second set of machines. It began before the warm-up's
nightly join had ended, so its first join failed because the table existed.

In runs 1 and 2, the kill came in the last 9 s of a nightly join. Before those runs, the join alone took 27 to 28 s.

Repeated after run 3 with no other load, the analysts' queries had a p50 of 0.055 and a p95 of 0.224, and the short ones a p95 of 0.069.
Trino 476 on the machines of runs 1 and 2, with no other load, had a p95 of 25 and 53 at 2 queries/s, and 5.9 at 0.4 queries/s.
**Trino was still warming up, and its coordinator of 4 cores was saturated**; see [the journal](cluster-run.md#trino).

## The mixed workload

```sh
bin/crossdock bench mixed --seed 5 --data-seed 5 --warmup-seconds 30 --measured-seconds 100 --idle-queries 200 --jit-rounds 2 --duckdb
```

The reference run has 50 million rows of history, 2 queries/s, 400,000 events/s and the nightly join, and one worker is killed.
The machine is an otherwise idle VM with 32 vCPUs of an AMD EPYC, 125 GB of memory and JDK 25. Four workers of 4 cores and 12 GB and
the masters are pinned to 16 vCPUs.

Each cell has the median and range of three runs that alternate between the commits. Times are in seconds. **The runs measure 100 s
instead of the default 240 s**: 192 queries, of which 18 are heavy, so the heavy p95 is the maximum. Every check held in every run.
DuckDB ran the same arrivals once, on Parquet and the same 16 vCPUs, with no other load and no kill.

| Measure | Crossdock, `40d27085` | Previous release, `6420d16` | DuckDB alone |
| --- | ---: | ---: | ---: |
| p50 | 0.033 (0.030-0.036) | 0.033 (0.032-0.036) | 0.066 |
| **p95** | **0.241** (0.226-0.243) | **0.334** (0.318-0.350) | **0.530** |
| p99 | 0.57 (0.40-0.74) | 0.66 (0.62-0.74) | 1.15 |
| Maximum | 0.84 (0.68-1.26) | 0.95 (0.71-1.02) | 1.29 |
| Short queries: p95 | 0.055 (0.048-0.073) | 0.057 (0.048-0.058) | |
| Medium queries: p95 | 0.147 (0.144-0.167) | 0.195 (0.173-0.233) | |
| Short queries: ratio of p95 to an idle cluster's | 2.5 (2.2-3.1) | 2.8 (1.9-3.0) | |
| Medium queries: the same ratio | 1.3 (1.3-1.6) | 2.0 (1.8-2.6) | |
| Heavy queries: the same ratio | 2.3 (2.1-3.7) | 2.4 (1.8-3.0) | |
| The 50 s after the kill: p95 | 0.43 (0.33-0.43) | 0.34 (0.32-0.45) | |
| The 50 s after the kill: largest excess over the idle time | 0.56 (0.44-1.06) | 0.62 (0.46-0.68) | |
| Nightly join under load | 2.33 (2.03-2.46) | 2.38 (2.35-2.38) | |
| Nightly join alone | 1.93 (1.91-2.14) | 1.81 (1.76-2.17) | |
| Append to visible: p99 | 2.7 (2.6-3.0) | 2.6 (2.6-2.7) | |
| Append to visible: maximum | 4.0 (3.8-4.4) | 3.7 (3.6-3.7) | |
| Kill to the next checkpoint | 1.7 (1.5-1.7) | 1.6 (1.5-1.6) | |
| Tasks rerun | 41 (33-42) | 24 (19-48) | |
| CPU time of interactive tasks | 142 (139-147) | 152 (152-161) | |
| CPU time of stream tasks | 60 (56-64) | 54 (52-55) | |
| CPU time of batch tasks | 656 (650-659) | 649 (645-650) | |

In [shorter alternating runs](worker-tasks.md) of `0230bcf8` and `20858241`, p95 showed no difference and the nightly join alone took half the time,
but **p99 was higher and queries used a fifth more CPU time**.

`--preset large` has been measured only on [earlier code](earlier-measurements.md#the-mixed-workload).

## A join of ten times the memory beside the views

```sh
bin/crossdock bench scenario spilling-join --url ... --bootstrap-servers ... --disk-mib-per-second 40 --event-rate 25000
```

Two single runs on 8 workers on separate virtual machines, with disks capped at 40 MiB/s and 1,000 IOPS. Each side of the join is ten
times the sum of the memory pools. In the run with 135 MB, deletions of other files overloaded the blob store.

| Measure | Target | Pool of 90 MB | Pool of 135 MB |
| --- | --- | ---: | ---: |
| The join, s | | 123 | 135 |
| Sampled time from its start, s | | 60 | 80 |
| Its share of the remaining write bandwidth in that time | At least 70% | 95% | 77% |
| Checkpoint p99 without the join, s | | 2.0 | 2.6 |
| Checkpoint p99 with the join, s | At most twice that | 3.8 | **5.6** |

The share of a whole join, with its read phase, has been measured only on older code, and **missed** the target at 45%.
[The journal](spilling-join.md) has that run on 16 workers, and the gain of each disk feature.

## Serial SQL

```sh
sql='bin/crossdock bench sql --seed 6 --data-seed 6 --worker-memory 8GB'   # ../previous is a checkout of 6420d16
$sql --workloads freight --baseline ../previous --duckdb-native --warmup-rounds 5 --rounds 5
$sql --workloads freight,nightly --baseline ../previous --duckdb-native --warmup-rounds 1
$sql --workloads rides --baseline ../previous    # likewise tpcds
$sql --workloads clickstream                     # likewise claims
```

Commit `42b183e5` alternates with the other engines on the same 16 vCPUs of such a machine. **Crossdock reads its own Iceberg tables
with its column cache on**, and DuckDB reads zstd Parquet from the page cache, or its native format. Cells have the median and range of
the measured rounds. Every answer equalled DuckDB's. TPC-H, scale 20 and runs without the column cache have been measured only on
[earlier code](earlier-measurements.md#serial-sql).

### Freight

| Scale 5, in ms, with planning | Crossdock | `6420d16` | DuckDB on Parquet | DuckDB native |
| --- | ---: | ---: | ---: | ---: |
| q01 | 24 (20-27) | 25 (18-28) | 70 (63-73) | 18 (15-21) |
| q02 | 14 (11-15) | 12 (12-20) | 22 (21-24) | 6 (4-9) |
| q03 | 15 (13-25) | 16 (14-20) | 23 (19-28) | 5 (3-9) |
| q04 | 22 (12-29) | 18 (9-25) | 27 (25-32) | 9 (6-11) |
| q05 | 15 (12-17) | 16 (13-16) | 20 (19-21) | 7 (6-8) |
| q06 | 30 (14-38) | 27 (13-64) | 21 (18-29) | 16 (8-18) |
| q07 | 26 (19-33) | 21 (15-27) | 44 (41-48) | 7 (6-13) |
| q08 | 19 (18-25) | 20 (15-26) | 25 (22-30) | 7 (7-9) |
| q09 | 64 (44-69) | 77 (66-85) | 152 (134-172) | 103 (80-127) |
| q10 | 73 (58-101) | 70 (66-88) | 84 (59-101) | 41 (28-57) |
| q11 | 62 (42-83) | 72 (35-93) | 71 (47-84) | 44 (13-56) |
| q12 | 38 (32-39) | 31 (26-39) | 68 (53-79) | 20 (20-29) |
| q13 | 112 (90-156) | 122 (87-159) | 153 (126-184) | 107 (82-132) |
| q14 | 75 (67-76) | 182 (171-217) | 400 (374-417) | 249 (228-273) |
| q15 | 225 (213-294) | 353 (290-406) | 844 (773-873) | 585 (556-598) |
| q16 | 154 (130-167) | 208 (188-245) | 941 (801-1013) | 525 (512-564) |
| **All 16, after 5 warm-up rounds** | **950** (930-1,090) | 1,270 (1,220-1,380) | 2,950 (2,740-3,040) | 1,780 (1,680-1,790) |
| All 16, after 1 warm-up round | 2,060 (1,220-2,810) | 1,720 (1,360-2,830) | 2,950 (2,610-3,120) | 1,640 (1,540-1,700) |
| Nightly join, after 1 warm-up round | 2,110 (1,950-2,110) | 1,910 (1,790-2,160) | 2,640 (2,610-2,870) | 2,560 (2,480-2,750) |

Warm, the templates take 0.32 times DuckDB's total on Parquet and 0.53 times that on its native format. The heavy queries q14-q16
account for the second ratio: the native format is faster on 12 of the 16 templates.

### Other schemas

The engine was tuned on `clickstream`, `claims` and TPC-DS. **It was never tuned on `rides`**, which was written without reading the
engine's code.

| Measure | `rides` | `clickstream` | `claims` | TPC-DS SF1 |
| --- | ---: | ---: | ---: | ---: |
| Crossdock: total, s | 8.18 (8.09-8.89) | 3.39 (2.96-3.51) | 5.88 (5.77-6.11) | 5.25 (5.19-5.40) |
| DuckDB on Parquet: total, s | 7.75 (7.60-8.16) | 4.71 (3.96-4.80) | 5.26 (5.00-5.35) | 6.06 (5.38-6.09) |
| **Geometric mean of the ratios to DuckDB** | **0.89** | **0.78** | **1.04** | **0.81** |
| Statements with a ratio above 1.5 | 4 of 22 | 3 of 21 | 7 of 21 | 9 of 103 |
| Largest ratio | 3.3 | 2.6 | 3.5 | 2.2 |
| Statement with that ratio | `14_pickup_grid` | `19_hourly_errors` | `02_unit_prices` | q39b |
| `6420d16`: total, s | 11.48 (10.44-11.50) | Not measured | Not measured | 5.27 (5.17-5.38) |
| Geometric mean of the ratios to `6420d16` | 0.74 | | | 1.07 |

## Streams alone

```sh
bin/crossdock bench stream --seed 7 --warmup-seconds 45 --measured-seconds 50 --fault none --worker-memory 4GB --cpus none
bin/crossdock bench stream --seed 11 --warmup-seconds 200 --measured-seconds 60 --fault none --worker-memory 4GB --cpus none
```

Both commits ran at the same time, once for each command, on 2027-01-08. Other work kept the machine's load average between 40 and 200.
The run with the short warm-up used a build shortly before `27f46b3f`, without the merging of idle views.
The CPU time is that of the master and worker processes, with JIT compilation and the benchmark's polls and queries.

| 400,000 events/s into three views | Warm-up | `6420d16` | `27f46b3f` |
| --- | ---: | ---: | ---: |
| Events per CPU-second | 45 | 253,000 | 206,000 |
| | 200 | 344,000 | 312,000 |
| CPU time: workers; their stream tasks; masters | 45 | 62.5; 24.7; 16.4 | 79.4; 28.0; 17.9 |
| | 200 | 55.6; 28.0; 14.1 | 62.6; 30.8; 14.3 |
| Append to visible: p50; p99; maximum | 200 | 1.4; 2.4; 2.6 | 1.4; 2.4; 2.5 |

**The current code handles 9% to 19% fewer events per CPU-second than `6420d16`.** The [journal](stream-state-trees.md#cpu-time-by-thread)
has the time by thread. Every view was right. Both runs with the long warm-up exit with 1, because the producer fell up to 30 s
(`6420d16`) and 18 s behind; the event count of their measured interval is therefore approximate.

## View state beyond memory

Each row is one run of `bin/crossdock bench scenario`, on 3 workers of 2 cores and 512 MB, at a load average of 15 to 120.

| Scenario | Measure | Target | Measured |
| --- | --- | --- | --- |
| `large-state --seed 2 --build-multiple 1 --measured-seconds 150` | Age of the oldest invisible event, in two views of 55 million keys at 20,000 updates/s, through a kill and a rescale | 30 | p50 2.9; maximum 8.3 |
| `checkpoint-cost --checkpoint-interval '1 second' --event-rate 40000` | Bytes of state per update, at 1 and 30 million keys | At most 4 times | 72 and 171: 2.4 times |
| | With the view's files | At most 4 times | 167 and 421: 2.5 times |
| `checkpoint-cost --checkpoint-interval '500 milliseconds' --event-rate 8000 --updates-per-key 0.1` | Bytes of state per update | At most 4 times | 71 and 239: 3.4 times |
| | With the view's files | At most 4 times | 200 and 1,048: **5.2 times** |

## Stream scenarios

[Benchmarks](../docs/benchmarks.md#stream-scenarios) describes each scenario. Every view, answer and batch output was right in every run.
"Shared" is a 32-vCPU AMD EPYC with other work on it, at a load average of 30 to 260. "Idle" is 8 vCPUs of such a machine, with
three other scenarios on the remaining ones. These runs precede the current design of view state. `always-on` has no figures for
that design; the [journal](always-on.md#the-hour) has the earlier ones.

```sh
bin/crossdock bench scenario stream-hot-key --seed 2                                   # idle
bin/crossdock bench scenario slow-consumer --seed 2 --cpus none --worker-memory 1GB    # shared, 3 runs
bin/crossdock bench scenario stream-rescale --seed 2                                   # shared
```

| Scenario | Measure | Target | Measured | Without the features (idle) |
| --- | --- | --- | --- | --- |
| One key has half of the events | Throughput against the usual keys, 3 rounds | Median at least 0.8 | 1.04, 0.797, 1.00, of 1.6 million events/s | 1.07, of 1.1 million |
| | Freshness p99 at 200,000 events/s | 5 | 2.3 | 2.4 |
| | Undelivered channel data of a worker | 16 MB | 2.9 MB | 1.6 MB |
| One of 4 workers is 20 times slower | Time until its tasks have moved | 30 | 11.3 to 12.9 | Never |
| | Freshness: p99 after 30 s; maximum | 5; 30 | 2.5 to 2.7; 10.8 to 12.8 | 35; 55 |
| | Aborted checkpoints; undelivered data | 0; 16 MB | 0; 1.2 to 1.5 MB | 0; 15.0 MB |
| 2 workers become 4, the views are repartitioned, and one worker drains | Aborted checkpoints; freshness p99; maximum | 0; 5; 30 | 0; 2.4; 3.6 | |
| | Least stream CPU of a worker against the mean: after adding; after repartitioning | 0.5 | 0.60; 0.97 | |
| | SIGTERM to exit | 10 | 0.6 | |

With four source tasks, the hot key does no harm even without the features.

## Failures and overload: queries and batch jobs

```sh
bin/crossdock bench scenario NAME --seed 2 [--disable-features LIST]
```

**These four scenarios have not been measured on the current code.** On code from before `6420d16`, each met
[its targets](../docs/benchmarks.md#query-and-batch-scenarios) in one run on a 32-vCPU AMD EPYC, with every answer and batch output right.
[The journal](overload.md#scenarios) has all figures, with and without each feature.

| Scenario | Main measure | Target | Older code |
| --- | --- | --- | ---: |
| `worker-loss` | Lowest throughput over 10 s after the loss of 1 of 20 workers, against before | At least 0.7 | 0.89 |
| `overload` | Refused queries of a light user, while another offers 5 times the capacity | 0 | 0 |
| `skewed-join` | Time with half of the rows on one key, against uniform keys | At most 1.5 | 0.85 |
| `runaway-query` | p95 beside a cross join, against alone | At most 1.5 | 1.23 |

## Other engines

On one machine, only DuckDB has run side by side with Crossdock. [The journal](earlier-measurements.md#other-engines) has
order-of-magnitude figures for Trino, Spark and Flink from another machine.

# Measurements of earlier versions

These figures are from code older than that in [performance](../docs/performance.md). Seeds and machines differ between sections, so
compare figures only within one.

Except where stated, they come from otherwise idle virtual machines with 32 vCPUs of an AMD EPYC, 125 GB of memory, one virtual disk
and JDK 25, on 2027-01-06. Four workers of 4 cores and the masters were pinned to 16 vCPUs. The brokers, the blob store and the load
driver used the other 16. A figure without a range is from a single run. Times are in seconds.

## The mixed workload

```sh
bin/crossdock bench mixed --seed 3 --data-seed 3 --measured-seconds 120 --idle-queries 120 --duckdb   # reference
bin/crossdock bench mixed --seed 2 --data-seed 2 --preset large --idle-queries 60                     # large
```

The reference run has 50 million rows of history, 2 queries/s, 400,000 events/s and 12 GB a worker. The large run has
100 million rows on Garage, 1 query/s, 100,000 events/s and 512 MB a worker. **The large run exits with 1**, because
its nightly join takes 2.5 times as long as alone; its other checks hold.

The reference columns give the median and range of three runs that alternate between the two commits. **They measure 120 s
instead of the default 240 s.** DuckDB ran once, on the same 241 queries: p50 0.071, **p95 0.865**, p99 1.05, maximum 1.43.

| | Reference, `c350568` | Reference, `baseline` | Large, `37d4488` |
| --- | ---: | ---: | ---: |
| Measured queries; none failed | 241 | 241 | 264 |
| p50 | 0.031 (0.027-0.032) | 0.037 (0.036-0.039) | 0.258 |
| **p95** | **0.308** (0.306-0.319) | **0.770** (0.729-0.834) | **3.61** |
| p99 | 0.63 (0.55-0.76) | 1.81 (1.59-2.07) | 6.73 |
| Maximum | 0.87 (0.72-0.91) | 2.87 (2.87-3.20) | 9.98 |
| Short: p95 | 0.055 (0.044-0.066) | 0.076 (0.068-0.084) | 1.22 |
| Medium: p95 | 0.21 (0.20-0.22) | 0.31 (0.29-0.35) | 2.13 |
| Heavy: p95 | 0.69 (0.63-0.79) | 2.19 (2.10-2.23) | 8.55 |
| Short: ratio to an idle cluster | 2.9 (2.8-3.1) | 4.0 (3.5-4.4) | 15 |
| Medium: the same | 1.7 (1.6-1.7) | 2.4 (2.2-2.8) | 6.8 |
| Heavy: the same | 1.9 (1.8-2.1) | 3.4 (2.9-4.4) | 7.5 |
| Queries on live views: p95 | | | 3.77 |
| 60 s after the kill: p95 | 0.47 (0.40-0.56) | 1.07 (1.06-1.20) | 2.81 |
| The same: largest excess over the idle time | 0.39 (0.38-0.53) | 2.14 (2.11-2.60) | 8.1 |
| Nightly join: median | 2.21 (2.07-2.35) | 2.31 (2.29-2.42) | 54.8 |
| The same alone | 2.09 (1.85-2.19) | 2.04 (1.91-2.42) | 21.9 |
| Append to visible: p99 | 2.6 (2.5-2.6) | 2.8 (2.7-2.8) | 14.6 |
| The same: maximum | 3.9 (3.6-3.9) | 3.7 (3.6-4.1) | 17.0 |
| Kill to the next checkpoint | 1.7 (1.6-1.9) | 1.6 (1.5-1.7) | 4.6 |
| Tasks rerun | 53 (35-58) | 35 (25-43) | 33 |
| Spilled | 0 | 0 | 2,607 MB |
| Task CPU, medians: stream; interactive; batch | 61; 194; 796 | 59; 238; 781 | 73; 214; 156 |
| Process CPU, medians: workers; masters; brokers | 1,380; 49; 47 | 1,394; 47; 46 | 1,086; 76; 239 |
| Events, each counted once | 72 million | 72 million | 30 million |
| Answers; intermediate view states checked | 527; 61 | 527; 61 | 366; 139 |

A ratio covers only the queries that were repeated on the idle cluster, which start at the kill. The idle runs are serial, with warm caches.

The large run is bound by the machine's one disk, which the workers, the three brokers and the three Garage nodes share.
In shortened runs it was 98% busy at 380 MB/s, of which Garage wrote two thirds. The run needs about 70 GB of free space,
because Garage keeps three copies of each nightly output for about 10 minutes after its deletion. Outside the 90 s after
the kill, freshness p99 is 8.7.

## Cost of the correctness fixes

```sh
bin/crossdock bench mixed --seed 5 --data-seed 5 --warmup-seconds 30 --measured-seconds 100 --idle-queries 50 --idle-batch-runs 1 --jit-rounds 2
```

Each cell has the median and range of three runs that alternate between the commits, on an otherwise idle VM with 32 vCPUs of an
AMD EPYC. Times are in seconds. Every check held in every run. These runs are later than those of the other sections.

| Measure | Before the fixes, `39e6f95` | With the fixes, `9342cb8` |
| --- | ---: | ---: |
| p50 | 0.031 (0.030-0.033) | 0.033 (0.031-0.045) |
| p95 | 0.241 (0.222-0.286) | 0.262 (0.235-0.318) |
| p99 | 0.581 (0.580-0.845) | 0.681 (0.571-0.943) |
| Short queries: p95 | 0.056 (0.044-0.077) | 0.065 (0.047-0.072) |
| Nightly join under load | 2.03 (2.01-2.51) | 2.10 (2.00-2.35) |
| Append to visible: p99 | 2.83 (2.78-3.15) | 2.73 (2.65-3.27) |
| Kill to the next checkpoint | 1.7 (1.7-1.7) | 1.7 (1.7-1.9) |
| CPU time of interactive tasks | 142 (142-145) | 148 (146-153) |
| CPU time of stream tasks | 53.9 (53.6-62.5) | 55.2 (55.1-65.5) |
| CPU time of batch tasks | 653 (641-670) | 654 (623-673) |

Interactive tasks use 4% more CPU time, and the ranges do not overlap. Every other median is within the range of `39e6f95`. The query
latency medians are 6-17% higher, which three runs of 192 queries cannot distinguish from noise.

The table includes two runs with CPU contention on the VM's host. The vCPUs waited 238 s in total in the third run of `9342cb8`, which
has that commit's highest latencies, and 20 s in the first run of `39e6f95`, which also generated the data. In the other runs they
waited less than 1 s.

## Cost of the correctness fixes up to e4cb1de5

```sh
bin/crossdock bench mixed --seed 5 --data-seed 5 --warmup-seconds 30 --measured-seconds 100 --idle-queries 50 --idle-batch-runs 1 --jit-rounds 2
```

Each cell has the median and range of three runs that alternate between the commits, on an otherwise idle VM with 32 vCPUs of an
AMD EPYC. Times are in seconds. Every check held in every run.

| Measure | Before the fixes, `39e6f95` | With the fixes, `e4cb1de5` |
| --- | ---: | ---: |
| p50 | 0.031 (0.029-0.068) | 0.032 (0.032-0.063) |
| p95 | 0.257 (0.241-0.424) | 0.263 (0.180-0.447) |
| p99 | 0.597 (0.546-1.821) | 0.843 (0.747-1.885) |
| Short queries: p95 | 0.064 (0.056-0.126) | 0.053 (0.048-0.109) |
| Nightly join under load | 2.16 (2.08-4.51) | 2.05 (1.97-4.44) |
| Append to visible: p99 | 3.17 (2.67-5.94) | 2.85 (2.77-5.36) |
| Kill to the next checkpoint | 1.7 (1.6-3.9) | 1.9 (1.5-4.0) |
| CPU time of interactive tasks | 144 (142-145) | 143 (142-148) |
| CPU time of stream tasks | 56.1 (55.1-93.2) | 54.4 (54.2-91.6) |
| CPU time of batch tasks | 654 (587-660) | 652 (602-661) |

No median CPU time is higher with the fixes, and the medians of p50 and p95 are 2-3% higher. **The median p99 is 41% higher**, and p99
is higher in each of the three pairs of runs. It is the second slowest of 192 queries, so three runs neither establish nor exclude a cost.
In [an earlier comparison](#cost-of-the-correctness-fixes), the p99 of `39e6f95` ranged from 0.580 to
0.845, and the median with the fixes up to `9342cb8` was 17% higher.

**The table includes three runs with CPU contention on the VM's host.** The vCPUs waited 1,983 s in total in the first run of `39e6f95`,
which also generated the data, 48 s in its second run, and 181 s in the first run of `e4cb1de5`. In the other runs they waited less than
1 s. Each commit's first run has all of its highest latencies, so a median within these ranges is weak evidence of equal speed.

## Serial SQL

```sh
bin/crossdock bench sql --workloads freight,tpch --seed 3 --data-seed 3 --scale 20 --tpch-scale 10 --warmup-rounds 1   # 99eca4a
```

Medians of 3 rounds after one warm-up round, alternating with DuckDB 2.0 on the same 16 vCPUs. **Crossdock reads its
own Iceberg tables with its column cache on**, and DuckDB reads zstd Parquet from the page cache. DuckDB's own storage
format is faster than that, and was not measured here.

| Workload, median (range) | Crossdock | DuckDB | Ratio | Ratio of `baseline` |
| --- | ---: | ---: | ---: | ---: |
| 16 freight templates, 200 million rows | 3.66 (3.64-4.47) | 11.0 (10.1-11.8) | 0.33 | 0.80 |
| TPC-H SF10, 22 queries | 2.53 (2.50-3.02) | 9.20 (8.56-9.23) | 0.28 | 0.56 |

The `baseline` ratios are from another machine, with seed 2. There the nightly join at scale 20 took 7.66 against DuckDB's 10.4.

| Query, ms | Freight: Crossdock | Freight: DuckDB | TPC-H: Crossdock | TPC-H: DuckDB |
| --- | ---: | ---: | ---: | ---: |
| q01 | 33.6 (28.3-43.5) | 136 (132-136) | 163 (159-210) | 346 (343-395) |
| q02 | 26.0 (25.6-28.6) | 35.7 (33.3-37.3) | 50.0 (45.7-66.0) | 141 (126-146) |
| q03 | 29.6 (22.2-33.7) | 45.6 (31.7-54.7) | 96.4 (96.2-120) | 489 (464-496) |
| q04 | 36.9 (33.1-52.4) | 43.3 (39.0-70.5) | 56.1 (55.0-76.6) | 220 (199-251) |
| q05 | 25.7 (22.0-36.5) | 32.8 (32.7-38.1) | 109 (101-116) | 433 (413-435) |
| q06 | 102 (58.5-125) | 44.3 (33.3-52.2) | 42.5 (42.1-44.8) | 177 (171-181) |
| q07 | 46.0 (29.6-46.9) | 84.8 (82.2-89.3) | 103 (102-113) | 377 (377-415) |
| q08 | 33.0 (28.5-38.2) | 43.8 (38.5-66.1) | 96.6 (86.0-99.8) | 508 (507-519) |
| q09 | 105 (93.4-219) | 328 (318-380) | 164 (163-186) | 1146 (1106-1180) |
| q10 | 254 (166-280) | 249 (221-314) | 285 (246-356) | 629 (622-722) |
| q11 | 73.1 (72.3-118) | 146 (112-149) | 65.7 (51.0-79.8) | 91.6 (84.0-101) |
| q12 | 81.6 (67.0-97.5) | 268 (169-269) | 61.3 (60.4-110) | 217 (199-224) |
| q13 | 231 (150-411) | 377 (327-596) | 207 (162-212) | 577 (515-658) |
| q14 | 713 (666-979) | 1473 (1448-1626) | 109 (107-115) | 298 (246-301) |
| q15 | 1491 (1306-1665) | 3510 (3092-3817) | 103 (93.5-111) | 275 (229-294) |
| q16 | 497 (457-591) | 3963 (3907-4381) | 175 (150-196) | 170 (152-200) |
| q17 |  |  | 101 (93.7-118) | 313 (285-325) |
| q18 |  |  | 169 (167-237) | 457 (434-488) |
| q19 |  |  | 90.4 (61.2-94.1) | 315 (272-316) |
| q20 |  |  | 89.7 (70.8-113) | 349 (277-355) |
| q21 |  |  | 143 (127-207) | 1410 (1168-1457) |
| q22 |  |  | 104 (103-150) | 137 (114-152) |

Without the column cache, on 8 cores of a shared machine, the freight templates took 2.77 (2.57 to 2.95) against DuckDB's
6.16 (6.11 to 6.32), and TPC-H 1.41 (1.38 to 1.56) against 1.98 (1.88 to 2.12).

```sh
bin/crossdock bench sql --workloads freight,tpch --scale 5 --tpch-scale 1 --seed 2 --column-cache false \
  --workers 2 --worker-cores 4 --worker-memory 4GB
```

## Short queries and TPC-DS on 4 cores

These figures come from a **busy shared machine**: two workers of 2 cores, the masters, the driver and DuckDB all ran on the
same 4 vCPUs, alternately. The query seed is 2 and the data seed 1. Every answer equalled DuckDB's. Times are in
milliseconds, as median (minimum-maximum).

```sh
taskset -c 0-3 bin/crossdock bench sql --workers 2 --worker-cores 2 --worker-memory 2GB --seed 2 --workloads short --duckdb-native
taskset -c 0-3 bin/crossdock bench sql --workers 2 --worker-cores 2 --worker-memory 2GB --seed 2 --workloads tpcds
```

| Freight at scale 5, 30 rounds, planning included | Crossdock | DuckDB on Parquet | DuckDB's own format |
| --- | ---: | ---: | ---: |
| q01 | 26 (17-41) | 151 (106-263) | 38 (30-58) |
| q02 | 23 (15-38) | 40 (24-59) | 9 (6-13) |
| q03 | 22 (14-68) | 39 (25-79) | 8 (5-20) |
| q04 | 22 (13-44) | 54 (34-144) | 14 (6-37) |
| q05 | 21 (16-40) | 32 (23-55) | 10 (7-15) |
| q06 | 34 (18-92) | 42 (26-77) | 19 (10-28) |
| q07 | 32 (22-61) | 103 (77-130) | 14 (9-21) |
| q08 | 28 (20-46) | 50 (26-70) | 11 (7-22) |

| TPC-DS SF1, 3 rounds | Crossdock | DuckDB on Parquet | Ratio |
| --- | ---: | ---: | ---: |
| All 103 statements; 82 take at most DuckDB's time | 7,988 (7,557-10,408) | 10,155 (9,164-10,402) | 0.79 |
| Worst ratio: q39a | 153 (117-165) | 52 (43-59) | 2.98 |
| q39b | 101 (97-129) | 53 (42-54) | 1.91 |
| q97 | 128 (80-128) | 69 (64-81) | 1.85 |

Query 39 computes 90,000 standard deviations and averages, which are exact `NUMERIC` here and floating point in DuckDB.

With `--tpcds-scale 3 --worker-memory 3GB --warmup-rounds 1`, the total was 18,749 (18,094-21,111) against 26,583
(25,771-27,664), a ratio of 0.71, and the worst ratio was 1.98, again for q39a. That run exits with 1, because q49 differs.
Two items have the same exact ratio, 67/97, and share rank 10; DuckDB divides in floating point and ranks one of them 11th.

## Other schemas

These ratios to DuckDB on Parquet come from a **busy shared machine** with 32 vCPUs, on which a statement's time varied up to
fivefold between the 3 rounds. Both engines had 8 unpinned threads. Every answer equalled DuckDB's. The engine was tuned on both workloads.

```sh
CROSSDOCK_JAVA_OPTS=-XX:ActiveProcessorCount=8 bin/crossdock bench sql --workloads clickstream,claims \
  --workers 2 --worker-cores 4 --worker-memory 6GB --cpus none
```

| Workload | Geometric mean | Statements above 1.5 |
| --- | ---: | --- |
| `clickstream` | 0.73 | 19 (`regr_slope`) 2.3; 06 (`ILIKE`, `count(DISTINCT)`) 2.2; 02 (two `count(DISTINCT)`) 1.8 |
| `claims` | 0.63 | 02 (`NUMERIC` division) 2.2; 16 (`EXCEPT` on text) 1.54 |

These ratios were too favorable as a guide to an idle machine: with 16 pinned cores, the geometric means were later 0.78 and 1.04.

## Other engines

These figures are from **another sitting**, on a virtual machine with the same number of vCPUs but possibly another
processor, with seed 1 and with other benchmarks on the remaining cores. They give the order of magnitude only. The scripts are not part of this repository.

| Measure | Figures |
| --- | --- |
| p95 of the reference workload | Trino 476 with Flink 2.1: 48 with the kill, 22 without. DuckDB alone: 1.05 |
| Freight templates, scale 20 | DuckDB 12.0; Trino 42; Spark 4.1 70 |
| TPC-H SF10 | DuckDB 7.8; Trino 27; Spark 83 |
| Nightly join, scale 20 | DuckDB 12; Spark 32; Trino 49 |
| Three views | Flink: 82,000 events per CPU-second, and 10 s from a kill to the next checkpoint when tuned |

## The targets at that time

| Measure | Target | Measured | Result |
| --- | --- | --- | --- |
| p95, reference run with the kill | At most DuckDB's alone, 0.87 | 0.31 | Met |
| p99, the same | At most DuckDB's alone, 1.05 | 0.63 | Met |
| p95 of each class against an idle cluster, with the kill | At most 2 times | Reference: short 2.9, medium 1.7, heavy 1.9. Large: 6.8 to 15 | Missed for short queries and in the large run |
| The same without the kill | At most 1.5 times | | Not measured |
| Slowest query in the 60 s after the kill | At most 3 above its idle time | Reference 0.4; large 8.1 | Met in the reference run only |
| Nightly join under load | At most 2 times its time alone | Reference 1.1; large 2.5 | Met in the reference run only |
| Freight templates, scale 20 | Half of DuckDB's time | 0.33 times | Met |
| TPC-H SF10 | Half of DuckDB's time | 0.28 times | Met |
| Both without the column cache | At most DuckDB's time | 0.45 and 0.71 times, at scale 5 and SF1 on 8 cores of a shared machine | Met at those sizes |
| Short queries, scale 5, idle | At most DuckDB's time | 0.17 to 0.81 times, on 4 cores of a shared machine. At scale 20 on 16 cores, q06 takes 2.3 times | Met at scale 5 |
| Nightly join, scale 20 | At most DuckDB's time | 0.73 times, on `baseline` | Met |
| The same with a tenth of the memory it needs | At most twice our own time | 2.1 times, at scale 10 on a shared machine | Missed |
| Three views, events per CPU-second | 8 times Flink's | 206,000 to 312,000 on a shared machine: 2.5 to 3.8 times Flink's figure from another sitting | Missed |
| Freshness, p99 | 5 | Reference 2.6; large 14.6 | Met in the reference run only |
| Kill to the next checkpoint | 5 | Reference 1.7; large 4.6 | Met |
| Freeze to the next checkpoint | 10 | 6.3, streams alone | Met |

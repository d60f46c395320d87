# The other targets at 170 million events per core

## Problem

The dense run had met its p95 once, on the development seed. Dashboards, the highest query rate, new queries and the run without derived data had not been measured at that size with copies.

All figures are **single runs** on data seed 41, with 4 workers of one pinned core and 3 GB. Other work shared the 32 vCPUs and the disk, at load averages of 20 to 390.
q16 took 9 to 10 CPU-seconds, against 5 on an idle machine. The disk had 6 to 27 GB free, less than the copies, their replicas and a heavy shuffle need together.

## Runs

| Run | Warm-up; measured | p95 | Short; medium p95 | Notes |
| --- | --- | ---: | --- | --- |
| `08d80972`, seed 1, load average about 250 | 240; 180 s | 9.3 | 0.48; 5.6 | Copies incomplete. The machine ran out of memory, and the producer and freshness checks failed. Answers not compared |
| `3c1bb789`, seed 59 | 300; 300 s | 3.2 | 0.16; 3.2 | Every check held. Copies were complete after about 220 s |
| The same without copies, indexes or aggregate reuse | 240; 300 s | 10.5 | 0.30; 3.6 | The nightly join took 2.05 times its time alone, which fails its check. 50 GiB shuffled |
| The second run's cluster with 10 dashboard queries/s | 60; 240 s | 19.8 | 2.6; 28.7 | Every check held. The analysts' queries were those of the earlier warm-up |
| `08d80972`, warm, analysts alone at 2.2 queries/s | 10; 120 s | 8.9 | 0.23; 6.0 | 394 of 480 CPU-seconds. Answers not compared |

**Medium queries miss their target.** Their p95 was 1.6 s before the kill. The three slowest came 48 to 91 s after it, each beside a heavy query and another medium one.
A q10 of 3.8 CPU-seconds needs 1.3 s on three cores even alone, so only less work can meet 1.2 s.

**Tasks had 79% of the workers' 1,046 CPU-seconds.** I/O threads took 82, the compilers 56, the network 35, Kafka 15 and the collector 15. On a warm worker
that only runs the nightly join, task threads have 90%; with the analysts alone, 85%. The run also has the replacement worker's compilation and 7.6 GB of written buckets.

**DuckDB's serial baseline is only an estimate.** While it computed 145 expected results with 4 threads on the masters' cores, its p95 was 53 s, 1.8 s for short and 6.8 s for medium queries.
The load average was 80 to 390, which favours us. `--duckdb` was not run.

A lookup by tracking code took 0.24 to 0.34 s before all files had an index, and then a median of 21 ms in 40 lookups. DuckDB took 19.7 and then 7.5 s.
It wrote the nightly join in 35.9 and 36.5 s on the workers' cores.

## Dashboards

A warm dashboard query takes 10 to 117 ms of CPU time, so ten per second use 0.3 cores. Their p95 was 0.18 s without a fault, beside 0.29 s for short queries.

**Filling the cache took 80 s, with latencies of up to 46 s.** A task looked up all its splits at its start, so every query that arrived during a fill aggregated all missing splits again.
It now looks again just before each split. With that and the new plan for q09 below, the p95 was 5.0 s in the first 15 s and 0.30 s in the next. The two were not measured apart.

With a kill, their p95 was 0.20 s before it and 1.31 s after it. The disk had no room for all replicas, so q15 had to shuffle. It then lost buckets that it was reading,
probably because its shuffle lowered the budget of derived data: it took 61 s, and 187 tasks were rerun. Entries are now admitted up to a third of the free space, but evicted only beyond two thirds.
**That change has no test of its own, and the run was not repeated.**

## Aggregation below a join

q09 averaged 3.1 CPU-seconds in the mix, and reached 8.2, although it took about 2 alone. The cause was aggregate reuse:
a repeated filter made it store each split's states, and so build a table of customers for every split.

| 73 million rows, seconds in operators | Aggregation | Join | Both |
| --- | ---: | ---: | ---: |
| Aggregate by a million customers, then join | 0.83 | 0.06 | 0.89 |
| Join first: three arrays of 4 MB | 0.40 | 1.01 | 1.41 |
| **Join first: rows computed from runs of keys, one byte per string** | 0.32 | 0.25 | 0.57 |

Runs and narrow ids were not measured apart. Executions that stored states took 4.8, 5.9 and 3.1 CPU-seconds before, and 3.3, 2.7 and 1.0 after.
Storing thus still costs more than an ordinary run, because each split gets new operators. Storing from the third execution might suit analysts better; it was not tried.

## New queries

Each ran once, and once on DuckDB with 4 threads on four other cores at about the same time. Results were equal; for one, DuckDB needed a cast, because it keeps a decimal's scale in a percentile.

| Set | Geometric mean | Ratios above 1.4 |
| --- | ---: | --- |
| 23 queries, nearly cold workers, before the changes | About 0.4 | A filtered `LIMIT`: 15. Percentiles of 106 million rows: 4.5 |
| 22 others, after the dense run | 0.43 | `count(*)`: 100 ms against 3. A filtered `LIMIT`: 120 ms against 18. Top groups of `right(text, 8)`: 1.9. `NOT IN`: 1.5. A join: 1.5 |

| Change | Gain |
| --- | --- |
| Percentiles sort the counts of repeated values | 21.4 s to 0.53 s; the first was on colder workers |
| For other numbers, a first scan counts buckets, and only those that hold a percentile are sorted | The second set's two large percentiles, written after this change, took 0.75 times DuckDB's time |
| A mark join's build side loses its duplicates; `right` reads from the end | Not timed |
| An ungrouped `min` or `max` reduces each batch first | 4.2 to 2.1 CPU-seconds for 680 million rows, at different loads |
| A file's location is hashed once for all its splits | It was 13% of the master's samples for the `LIMIT` query. Not timed |

Still open:

- The slow join broadcast the events of 39 hubs. The estimate assumes that hubs are equally busy, and nothing replans a broadcast.
- `count(*)` and a `LIMIT` list and place all splits of the table. A repeated `LIMIT` takes 30 to 45 ms.
- Timestamps that seldom repeat get no buckets, and numbers that differ by under 0.4% can share one.

## The disk cache

On 8 separate machines with 24 GB of disk, the default cache held 6 GB of each worker's 10 GB of history, and 45 of 120 queries finished in 230 s. A larger fixed share
would make shuffles fail, so the cache now follows the free space between 25% and 80%, and derived data counts that growth as free.

Two kinds of duplicates could also displace the only copy of a file. A writer kept what the owners had copied, and a second owner's copy could evict pages that had been read only once.

With this, and changes to admission and copy builds, 228 queries finished in 430 s instead of 92 in 420 s. **Heavy queries still took minutes, so that run misses its target.**
In the first run, Garage supplied 200 MB/s in all, and at most 6% of the cached bytes were read without an I/O thread.

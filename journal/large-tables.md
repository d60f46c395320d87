# Metadata of tables with 250,000 files

## Problem

A master decoded the metrics of every column of every file, at 340 bytes each, in a cache that counted files. A table that did not
fit was read again for each commit of a sink. In `bench scenario many-files` (250,000 files of 30 columns), a 4 GB master of
6420d16 exited with `OutOfMemoryError` once the sink and the queries ran. A log entry listed every replaced path, so an overwrite
of more than 64,000 files exceeded its 8 MB.

## Changes, and the gain of each

`LargeTableBenchmark 100000` with a 4 GB heap. Each variant removes one change from the final design. One run each, on a 32-core
machine with a load average near 110, so only large differences count.

| Variant | Plan of one day, empty caches (ms) | First plan of a new version (ms) | Later plan (ms) | Live heap (MB) | Overwrite (ms) |
| --- | --- | --- | --- | --- | --- |
| 6420d16 | 9,535 | 26 | 2.2 | 1,526 | 70,179 |
| Final | 322 | 12 | 1.1 | 14 | 51 |
| Statistics from the manifests, not from totals that commits merge | 3,009 | 30 | 0.5 | 29 | 63 |
| No pruning by the manifest list's partition ranges | 3,584 | 24 | 1.5 | 79 | 73 |
| A commit's files not sorted by partition | 541 | 11 | 5.0 | 24 | 30 |
| An overwrite has a parent, and marks each old file deleted | 246 | 8 | 0.7 | 14 | 9,357 |

Without partition ranges every manifest is cached, so 79 against 1,526 MB is the gain of keeping only the filtered columns. The
cache is bounded in bytes. Summaries of whole manifests have their own share, because an unpartitioned table has nothing else to
prune by.

Totals cannot shrink when rows are removed. A sample of manifests would miss the extremes of a time column, and recomputing at
each removal would read the whole table for each `DELETE`. We recompute once a fifth of the counted rows is gone.

Iceberg merges manifests in commit order, so late events widen all their ranges. When 24 manifests span one partition boundary, an
expiry rewrites them by partition. After 72 commits that each span all partitions, `LargeTableTest` reads fewer than 36
manifests for one day. The first attempt still read 72: Iceberg cut each output at the target size, in input order.

A `DELETE` that rewrites 80,000 files now commits, because long lists of garbage are blobs to which the log points. The collector
listed every file of every pinned version, which for short queries beside a sink is the whole table every round. It now waits for
the versions that were pinned when an entry became due, and lists a large one only if it stays pinned.

## Wrong guesses

- We suspected our metric views when commits took 0.7 ms per file. A profile showed three quarters of the time in gzip, at Iceberg's
  default level. Level 1 took `LargeTableBenchmark 20000` from 23 s, under the profiler, to 12 s.
- `add_files` gave its files no partition, so the ranges pruned nothing in the scenario. A file now gets the partition fields
  that its statistics prove.
- The first scenario queried any day of either table, and gave ratios of 1.97 and 1.88. The workers had cached the 10 days of the
  small table, but not the 2,500 of the large one. The target now compares 10 days of each, and the other case is reported too.

## The scenario

Median latency in ms, with phases of 30 s, on the same shared machine.

| Seed | 1,000 files | 250,000 files, 10 days | Ratio | 250,000 files, any day | Load average at the end |
| --- | --- | --- | --- | --- | --- |
| 72 | 19 | 20 | 1.03 | 34 | 51 |
| 73 | 14 | 39 | 2.84 | 55 | 359 |
| 74, phases of 20 s | 16 | 18 | 1.16 | 29 | 174 |

The run with seed 73 misses the target of 2. Its load average was 66 shortly before it started, so the scenario now also queries
the small table during the large table's phase, to separate such a change from the cost of the metadata. With seed 74, those
queries took 13 ms.

## What still grows with the table

Each version has a manifest list, with one entry per few hundred files. `add_files` compares its paths with all imported ones,
and a scan indexes all deletion vectors of a version.

## Pruning through functions

Mapping bounds through a function in the scan would need every kernel and time zone in the Parquet module, and would leave the
optimizer's estimates blind. An inverse for each function would repeat its calendar rules. The optimizer instead finds the
boundary by binary search with the function's own kernel. Within three days of a change of a zone's offset, and for shifts by
months, functions are not monotonic; the range then has a margin, and the original comparison stays.

| Filter on 20 million rows in daily partitions; median of 31, in ms | 6420d16 | With the rewrite |
| --- | --- | --- |
| A range of one day | 39 | 34 |
| `date_trunc('day', ts) = current_date - 5` | 67 | 28 |
| `ts >= now() - INTERVAL '1 day'` | 111 | 26 |

# Derived data

## Problem

30 TB on 200 workers of 32 cores is 170 million rows per core. A query over the whole history that may take 4 s beside a batch job has about
19 ns per row. At `20858241` the three heavy templates took 29 to 99 ns, most of it to shuffle rows that every such query shuffles in the same way.

All figures are from 4 workers of one pinned core and 3 GB, with local tables in the page cache. The machine was shared, at load averages of 50 to 140,
and equal work varied by half. "CPU" is that of the worker processes, JIT compilers included, unless it says "task".

## The interface

- **Identity.** An entry names the path, content version, projection and deletion vector of each source file, and its columns with their ids and types.
  An index keeps row positions instead of naming a deletion vector. Nothing is invalidated, and no entry is in the masters' log.
- **Use.** A plan always names the table's own files, and is right without any entry. Privileges are therefore those of the scan.
- **Cost.** Entries are built in the batch class, within a disk budget.
- **Erasure.** An entry is deleted with any of its source files, by the message that evicts their cached pages.

## Joins: the options

| Option | Result |
| --- | --- |
| [Hash partitions in memory](partition-cache.md) | Built earlier, and deleted. It never applied at this density, and one changed file invalidated a table |
| A sorted Parquet copy per file, joined in key ranges | Built, and deleted for joins; see below |
| **Hash buckets of groups of files, on their readers' disks** | Kept |
| Clustering the table's own files | Measured below; not built as a background process |

### First attempt: a sorted copy per file

Only `route_plans` had copies: 1.6 GB, built at 290 ns per row by the general sort and the Parquet writer. Single executions at scale 68:

| Task CPU; shuffled | Shuffle | Sorted copies | Bucketed copies, before the kernels were tuned for them |
| --- | ---: | ---: | ---: |
| q14 | 16.5 s; 2,024 MB | 10.5 to 13 s; 0 | 4.1 s; 0 |
| q15 | 31.5 s; 3,927 MB | 26 to 28 s; 240 MB, and up to 1.1 GB spilled | 14.1 s; 283 MB |

We expected half of the CPU time from sorted copies. Three properties of the design prevented it, and no tuning could remove them:

- Every range needs a slice of every file, so three quarters of the bytes crossed the network, and at 6,400 cores a slice would be 600 rows.
- A day's events span four days of ids. Ranges small enough for the CPU cache reread those files many times, and large ranges spilled.
- Each range had to rescan a file whose copy was lost.

It was also written as one large commit, and reverted twice because its test timed out. That was no hang: the test waited for a copy of a file of one row.

## Bucketed copies

A *part* holds the requested columns of a group of files. It has about one bucket per core, at least 12, of up to 2.6 million rows each, so a table
has the same number of parts at any cluster size: 22 to 24 for the events. An ordinary shuffle builds it. A changed file invalidates one part, and appended
files become a part at 2% of the table.

A bucket is 64 partitions of the shuffle's own hash. **The plan is still a shuffle:** its producer scans only uncovered files and missing buckets, and its
consumer adds the local rows. Appends, evictions, damage, a lost worker and a job's adoption are all that one fallback, and keys can have any type.

Each partition is sorted by a filter column of few values, if queries have one, and then by an integer key. Bounds per block then reduce q14's 620 million
events to the 77 million that it needs, and prove the time filter, so q15 reads `event_time` only at its edges. The file is mapped, and resident pages are
read on the task's thread.

| Scale 68, one profile each | Values | Floor at 0.5 ns per value | Scan of the copies | Join and aggregation |
| --- | ---: | ---: | ---: | ---: |
| q14 | 590 M | 0.3 s | 0.42 s | 3.8 s |
| q15 | 1,400 M, and 89 M strings | 0.7 s, and the strings | 0.84 s for the events, 1.03 s for the plans | 12.1 s |

The scans are thus near their floor, and the operators were the next bottleneck. The order by the filter column was not measured alone.

### Another schema

16 million payments joined to 8 million accounts, both unclustered. CPU seconds of three alternating runs; all results were equal.

| Key | Shuffle | Copies | Disk with replicas |
| --- | --- | --- | ---: |
| Sparse `bigint` | 2.9, 3.1, 4.1 | 1.2, 1.5, 1.9 | 0.3 GB |
| `uuid` | 6.4, 8.1, 7.5 | 2.2, 2.8, 2.4 | 1.0 GB |
| Text of about 23 bytes | 6.4, 5.6, 5.5 | 1.9, 1.5, 1.6 | 1.3 GB |

The first execution gains nothing. The second starts the build, and took 1.3 to 2.5 times as long as the first.

### Cost

The copies for q14 and q15 take 5.6 GB before replication, beside 20 GB of tables. Building them took 45 s and 114 CPU-seconds on an idle cluster, after a first part that
overlapped a query. That is about 150 ns per row, or the saving of seven executions. The profile is flat: 26% copies rows, 8% sorts, 7% encodes and 8% collects garbage.

### A worker loss

We first kept one copy of each bucket, expecting a repair within a minute. The repair is batch work, and the queries that lacked their buckets starved it.
With a replica, tasks move at once, and the replacement fetches files. One dense run each; the second also has faster kernels.

| | One copy (`79c90c4d`) | Replicas, and copies for the nightly join (`68e5e213`) |
| --- | ---: | ---: |
| p95 of all queries | 3.85 s | 3.76 s |
| Slowest q14; q15 after the kill | 15.0 s; 22.8 s | 3.8 s; 8.7 s |
| Time with missing buckets | 167 s | None |
| Shuffled in 300 s | 28.9 GB | 3.8 GB |
| Nightly join under load; alone | 23.4 s; 12.8 s | 9.5 s; 6.5 s |
| Copies complete, from the start of the load | About 255 s | About 305 s, and 50 s more for the replicas |

In the second run, the replacement fetched nothing during its warm-up, and then replicas beside its own buckets, so it ran no join for three minutes. It now fetches
while it warms up, its own buckets first, and an idle worker takes pending tasks whose replica it has. The gains of these changes were not measured alone.

At scale 5, 148 joins and 193 table writes on copies equalled the shuffle's results while five workers and four masters were killed. Two of the writes were adopted.

## Copies or clustering the table

Freight scale 5. The clustered tables were written with `bucket(shipment_id, 12)`, within the events' days, and sorted by that key. Three alternating rounds, in which the JIT compiler still improved all variants:

| CPU seconds | Shuffle | Clustered table | Copies |
| --- | --- | --- | --- |
| q14 | 2.45, 1.69, 1.37 | 1.59, 0.93, 0.96 | 0.86, 0.47, 0.46 |
| q15 | 3.01, 2.43, 1.99 | 2.05, 1.71, 1.28 | 1.76, 1.43, 1.15 |
| 36 short queries with time ranges | 1.04, 1.38, 1.24 | 1.00, 1.86, 1.01 | As with a shuffle |
| Building | | 81 | About 20 |
| Bytes written | | 1.3 GB, to the blob store | 0.8 GB, to local disks |

We expected clustering to slow the short queries, which lose the order by time within a day. At this scale it did not. It also survives restarts, and needs no lasting space.
We kept copies because they halve q14, cost a quarter as much to build, allow several keys per table, and change no file or snapshot that users see. Users can still declare buckets.

## Key indexes and sorted copies

An index maps a fingerprint of each value to 8,192 rows of one file. The master asks the holders in one round trip, and drops the other splits. A sorted copy is one file's
scanned columns in the order of a filter column.

| | Without | With | Build | Disk |
| --- | --- | --- | --- | --- |
| A tracking code in 680 million rows | 750 ms, 2.6 CPU-s | Medians of 55, 44 and 41 ms; 4 MB read | 57 ns per row | 1.8 bytes per row |
| 20 queries for one hub in 50 million rows, CPU seconds | 1.88, 1.27, 1.76 | 0.55, 0.63, 0.62 | 155 ns per row | About 2.5 bytes per row |

The lookup misses its target of 20 ms on this machine: its tasks take 6 ms, and the master shared their cores. One index in 16 then returned a false match; it is now one in 128.

## When to build

Each change has a unit or in-process test, from which these counts come. None was timed in the dense run.

| Problem | Change | Gain by itself |
| --- | --- | --- |
| On separate machines, builds competed with cold queries for the blob store | No build starts while the disk caches fetch over 2 MB/s per core. If that lasts 60 s, builds get up to a fifth of the time | Not measured alone: a local cold start with Garage stayed below that rate |
| One ad-hoc query with a new column rebuilt every part | A part is rebuilt for a column that two scans have requested | 0 instead of 100 files copied after such a query |
| Each new column restarted the build at the first file | Files without a part come first | Earlier queries are fully covered after one pass |
| 16 queries with `LIMIT`, of 4 splits each, requested sorted copies of all files | Such a scan records no demand | No build |
| With over 50,000 files, each lookup evicted the demand of the one before, so no index was built | Runs of files share one demand, at most about 2,048 per scan | 60,000 files are requested by the 4th lookup, and 1,000,000 by the 19th |

A table that is replaced every few scans is still copied each time. The commit "Back off copies of often replaced tables, and count NULLs by column"
doubles the required statement count, up to 32, if most copied rows go within 4 scans of their build. With 5 scans per version, its unit test stops building after the
second version. It passed its tests, but was not measured on a cluster, and the next commit reverts it.

We first took slow builds on busy workers for starvation. They get the batch share, 15 to 25% of each core in a profile of the dense run, where they restarted for each new column. Their priority
is therefore unchanged.

## The costs on one table

24 million rows of four columns on Garage, with 3 workers of one core and 2 GB; one run at a load average near 100. The values are periodic, so the copies compress unusually well.

| Kind | Disk | Task CPU of the build | Complete after | Query before; after | First query after a worker's loss |
| --- | ---: | ---: | ---: | --- | --- |
| Key index | 53 MB | 1.9 s | 1.0 s | 0.15-0.32 s; 0.02-0.06 s | 0.08 s, and 0.16 s after a second loss |
| Sorted copy of three columns | 7 MB | 2.7 s | 1.4 s | 0.05-0.14 s; 0.03-0.07 s | 0.04 s and 0.16 s |
| Bucketed copy of three columns, with replicas | 168 MB | 1.5 s | 1.2 s | 1.1-1.6 s; 0.25-0.44 s | 0.36 s and 0.39 s |

The replacements fetched their 55 MB of buckets in 2.2 s and 1.6 s. Indexes and sorted copies have no replica, and are built again on demand.

## Wrong guesses and limits

- The nightly join first got no copies. The test for hot keys divided the table's rows by the distinct keys of the six days.
- A tolerance of 65,536 rows in the skew check let one task read all rows of a small table's hot key.
- Builds yield to queries. On cold workers, the first four parts took 178 s instead of 10, so the copies barely finish within the dense run's warm-up.
- A repeated new column rebuilds every part that lacks it. Strings of unequal length and columns with NULLs use the exchange encoding, without compression.
- While any file is uncovered, each partition sends a request to every producer. That was not measured on a wide cluster.
- Nothing survives a worker's restart, because its source files may have been erased meanwhile. A restart of all workers means a new build.
- 200 workers of 32 cores were tested only in the placement policy's unit test. A lookup lists every file of its table on the master,
  so a fast lookup in a million files would need an index per part.

# Row changes with deletion vectors

## Problem

[Copy-on-write](row-changes.md) costs the files that a change touches. One customer's rows are in every file, so deleting them wrote the
whole table and shuffled 3.7 times its size. Conflicts were found by file, so one small `UPDATE` per second failed such a `DELETE` five times.

The limit is one scan of the filter's columns, plus about 2 bytes per deleted row and the new rows.

## Who builds a vector

A file has one vector, but its row groups are read by many tasks.

| Option | Result |
| --- | --- |
| Tasks return bitmaps, and the master merges and writes them | Not built. Deleting 1% of 10^12 rows would send 20 GB through a master |
| Shuffle the positions by file to the write | Not built. The same write partitions new rows by table partition, and divides hot partitions |
| A new bitmap aggregate | Not built: existing aggregates suffice |
| `bit_or` by file and 32 positions, then `array_agg` by file | Chosen. The write gets one row per file, in any task. A dense change exchanges two bits per row |

The worker adds the previous vector, whose location comes with the scan's file column. So no list of vectors is sent to all tasks.
A file without a remaining row is removed instead.

`UPDATE` with a plain filter scans twice, once only for positions. A join carries all columns of the target. Fetching them later by
position would narrow the join, but read every touched file again; the semi-join reduction already removes the other rows before the shuffle.

## Measurements

16 million rows in 40 partitions, 116 MB; 2 workers of 2 cores on a machine with a load average of 70. One run each, so only the bytes are exact.

| Statement | Task CPU, ms: vectors; copy | Written | Shuffled |
| --- | --- | --- | --- |
| `DELETE` of one customer (1,600 rows) | 485; 10,415 | 24 KB; 117 MB | 37 KB; 431 MB |
| `UPDATE` of one row | 33; 304 | 2 KB; 2.9 MB | 2 KB; 11 MB |
| `UPDATE` of one customer | 777; 11,546 | 102 KB; 118 MB | 134 KB; 431 MB |
| Upsert of 61 scattered rows | 189; 10,207 | 59 KB; 118 MB | 39 KB; 437 MB |
| Upsert of 1% | 2,099; 11,384 | 1.7 MB; 120 MB | 34 MB; 446 MB |
| `DELETE` of 5 whole partitions | 381; 280 | 0; 0 | 1.4 MB; 5 KB |
| `UPDATE` of all rows | 11,931; 14,656 | 105 MB; 105 MB | 396 MB; 824 MB |

Vectors lose only for whole partitions, so the choice needs no estimate of the changed fraction. Tables of one row group stay copy-on-write:
they gain nothing, and a vector makes a table version 3, which PyIceberg cannot write.

## Scans

The aim was 1.15 times the time without a vector, with 1% deleted. Median task CPU of 16 runs, against the previous snapshot of the same cached files:

| Query | Deletions after the filters | And runs copied |
| --- | ---: | ---: |
| `sum` of one column | 1.61 | 1.27 |
| `GROUP BY` a text, with a `sum` | 1.55 | 1.20 |
| `count` with a filter that keeps 1% | 1.11 | 1.24 (4 and 6 ms; this change does not affect it) |
| `max(length(text))` | 1.13 | 1.11 |

**The aim is missed for the cheapest scans of cached columns,** by about 0.9 ns per row. A selection had made the reader unpack each value alone. It now unpacks
the block with vector instructions, and copies the runs between deleted rows. Going further needs operators that accept a mask. Before the first
change, the vector was applied before the filters, and the filtered count took 1.33 times as long as on a rewritten table. A filter that can fail still follows the vector.

Two measurements were wrong at first: tables with vectors seemed *faster*. The aggregate cache was on, and the two sides did not use it alike. The table has it off.

## Conflicts

Row changes of a table stay serializable. Disjoint positions are not enough for that: two upserts of a new key delete nothing, and
`DELETE WHERE id = (SELECT count(*) FROM t)` depends on rows that it does not change. So a commit may ignore another's deletions only if its
statement treats each row alone, and its filters must select none of the other's new files.

The master then writes the union of the two vectors. It detects an overlap from the counts, because the common vector can have expired.
That is wrong after a rollback: restoring one row and deleting one of ours gives the counts of disjoint changes. A plan therefore records the last rollback.

Every removal of a file had assumed that a file that still exists has the same rows. A compaction would have restored rows that were deleted during it.
Each change now names the vectors that it has read, and the snapshot writer compares them. Spark's overwrites compare the vectors' sequence numbers.

A `MERGE` without a filter selects every new file, so it still conflicts with any `UPDATE`. After its first conflict it therefore gets priority for a
limited time. The alternative, to run the statement again on only the other's new files, delays nobody, but needs jobs inside the commit; it was not built.

## What the tests found

The existing suites were run once with vectors forced for all tables.

- **Spark could not read a table with vectors and a bucket of a decimal.** The catalog hides that transform from PyIceberg as `void`, which changes the
  partition's type, and Spark reads partition values only if there are delete files. Such tables stay copy-on-write.
- The merge of a transaction's snapshots failed for a vector of a file that the same transaction had added. The comparison of random transactions with copy-on-write found it.
- The priority assumed that only a row change finds a conflict. An `INSERT` finds that of an earlier `UPDATE` of its transaction too, and failed with an internal error in every fault scenario.
- From reading the code: an overwrite followed by a `DELETE` in one transaction would have dropped the vectors, and the manifest entry of a removed vector keeps its partition value after an erasure.

The fault suite's table with a sink, compaction and row changes now has vectors, and its counters stay copy-on-write. One of its queries is planned again, and another reads [frequent groups](frequent-groups.md).
The first runs of the worker and master crashes with them found no violation. Neither did 800 random queries while a worker was killed repeatedly; 16 of them were planned again, but only 2 retried a task.

## Open

- Compaction and erasure shuffle by partition, in steps of 1 GB per worker, and give rows new ids. Rewriting each file in place would need neither.
- A row change of a durable job does not wait for, or get, priority.

# Splits that queries and workers share

## Problem

A master created several objects per split for every query, placed each split, and sent it with its path. At 260,000 splits a full scan took it 0.5 to 2.5 s of one thread and 65 MB,
and 120 concurrent `LIMIT 10` queries exhausted its heap. A worker with many files failed in the same way.

The limit is small. A master must read each split's hash and row count once (4 MB, about 1 ms), and exchange about ten messages with each of 200 workers (about 10 ms).

## Options

| Option | Outcome |
| --- | --- |
| One columnar list per table version, with splits created on demand | Not built. A filtered query would load every manifest, each commit would copy the list, and each new field of a split would need a column |
| **One immutable block per manifest: shared split objects, with hashes and row counts in arrays** | Chosen. A commit leaves most manifests unchanged, so the update by differences needs no code. A scan is a bitmap per block. It takes 200 bytes per split, once per master |
| Send pre-encoded splits with each grant | Not built. About 13 MB per scan, and a cache miss per split: 15 to 30 ms by calculation, before any other work |
| Workers read the manifests | Not built. Every worker would read all of them |
| Workers fetch missing blocks from the master | Not built. The newest manifest would cost each query a round trip, and a task would need a further blocking state |
| **The master tracks each worker's cache, and sends a missing part before the scan that names it** | Chosen. One connection orders both messages, and a lock per worker keeps another job's eviction from coming between them |

A block is identified by a counter of the process, not by a hash, so two blocks cannot collide. It is kept if a commit changes the delete manifests but none of its files' vectors.

## Gains

Master CPU time for a full scan of 260,000 splits on 200 simulated workers of 32 cores, with the encoding of its messages. The machine was busy, so the figures are high.

| Version | CPU time, ms | Sent, MB |
| --- | ---: | ---: |
| Shared blocks on the master only; each split is still placed and sent | 940 to 1,320 | 24 |
| Scans by shards, and the workers' caches | 47 to 84 | 1.7 |
| The same after changes of policy, under a profiler | 105 to 119 | 1.4 |
| A claim tests its shards only if some backlog is unusual; five tasks per worker instead of one. Under a profiler | **34 to 41** | 1.5 |
| The first scan after a master's start or a new map | 1,200 | 46 |

**The target of 20 ms is missed.** Half of the remainder is the dispatch of 1,100 tasks, and a sixth is encoding.
One task per worker would save much of the former, but a long task keeps its slots from short queries on a saturated worker. Planning and the decoding of reports are not included.

## What went wrong

- **Shared blocks and claims did not fix the master's exit.** The test table has one row per file, so the planner ran its scan as one task, whose deployment lists every split.
  The planner counted rows, and not files. A scan of more than 512 splits is now always divided.
- **A week's query after a commit still took 6.3 times as long on 60,000 files as on 1,000.** The search for a projection hashed every file of each new version.
  `FileIndex` now shares its maps with the previous version, and hashes only the changed blocks. The ratio is now 1.0, and 1.7 for `LIMIT 10`.
- A filter on a column by which the table is not ordered was evaluated for every file, and excluded none. A conjunct is now first evaluated on the intersection of a manifest's bounds.
  If it can match there, it matches every file. The gain was not measured separately.

## Answers from metadata

`count(*)` is a sum over manifests or files. For `min`, `max` and top-N, the first idea was to return the stored bound. But a bound need not be a value: a deletion vector can remove it, and another writer may widen it.
Visiting files in bound order until the top is certain would need a new kind of stage. Instead the planner adds a filter that is provably safe: a file without NULLs whose *minimum* is `x` has all its live rows at or above `x`,
so files with N live rows in all give a threshold for the N largest. The ordinary pruning does the rest. A table that is not ordered by the column gains nothing, and neither does a filter that bounds cannot decide.

Writes are not rewritten, because their conflicts are found by the files that they read.

## Not done

Adopted files are verified by every query, so they keep a list per query. So do writes, whose plans are stored, and results in source order. Index lookups and bucketed copies still visit each scanned file.

# Derived data

## Problem

30 TB on 200 workers of 32 cores is 170 million rows per core. A query over the whole history that may take 4 s beside a batch job has about
19 ns per row. At `20858241` the three heavy templates took 29 to 99 ns, most of it to shuffle rows that every such query shuffles in the same way.

## The interface

- **Identity.** An entry is named by a hash of its kind, its parameters, the settings that affect its values, and the path, content version and
  projection of each source file. It either includes the deletion vectors in that hash, or keeps row positions and applies the query's own.
  Nothing is ever invalidated, and nothing about an entry is in the masters' log.
- **Use.** A plan always names the table's own files. The worker that scans them substitutes the entries that it can read, and scans the rest.
  The master may choose a plan because workers report entries, but that plan is right without them.
- **Privileges** are those of the scan, because the plan is the same.
- **Cost.** Entries are built in the batch class, from the filters and join keys of recent queries, within a disk budget. They give way to shuffles and checkpoints.
- **Erasure.** An entry is deleted with any of its source files, by the path that evicts their cached pages.

## Sorted copies and key indexes: built, and not merged

Only [partial aggregates](../docs/caches.md) are reused in the product. The commit "Derive sorted copies and key indexes from the workload" (`ec6a3104`, followed by its revert)
adds per-file sorted copies, so that a join runs in key ranges, and per-file hash indexes. `ee48ffa0` is the same after a merge with top-N pruning, and `b6186eda` has its design notes; both are also reverted.
Its seeded test, `DerivedDataTest`, has never passed: it timed out for an unknown reason. No gain is established. The copies of `route_plans` cost 1.6 GB and 42 CPU-seconds. It was written as one large commit while the scan changed beneath it, which was the mistake.

Single executions at scale 68 on a busy machine, in a cluster that had just started, so the JIT compiler distorts them:

| | With a shuffle | With sorted copies |
| --- | ---: | ---: |
| q14: task CPU; shuffled | 16.5 s; 2,024 MB | 18.6 s, then 10.5 s; under 1 MB |
| q15: task CPU; shuffled | 31.5 s; 3,927 MB | 42.9 s, then 28.5 s; 240 to 285 MB, and 0.6 to 1.1 GB spilled |

We expected half of the CPU time. The shuffle disappears, but q15 hardly gains: its 12 key ranges are too large for the memory, and the scan of the copy takes 10.8 s.

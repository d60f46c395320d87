# Sorting on all cores

## Problem

`ORDER BY` without a small limit, a sorted `CREATE TABLE AS` and a window without partitions ran as one task, on 1.3 to 1.5 of 8 cores. Range
partitioning needs boundaries, and a rerun must send each row to the same partition as the lost attempt.

## Options for the boundaries

Compared by reasoning.

| Option | Why not |
| --- | --- |
| Column statistics | They know no skew, filter or expression |
| A random or positional sample | It depends on which driver takes which morsel. The stage would be indeterminate, and a new master could not reuse its dependents |
| A histogram of the first key's 64-bit prefix | URLs share their prefix, and a first key can have few values |
| The keys with the smallest hashes | Takes all rows of a key or none, so it misses most frequent keys |
| **The smallest hashes of the keys and one other column, with counts** | Chosen: a mergeable aggregate that does not depend on the order of its input |

A table is scanned again for the sample, with only those columns. Any other input is shuffled once more and read twice. The rest uses existing
plan nodes, so stored plans keep their format: a broadcast join supplies the boundaries, and a projection computes the range.

A window runs per range, and adds the totals of the earlier ranges. That covers ranks, counts, exact sums and extremes. Floating-point sums
would lose their reproducibility, and `lag`, `lead` and sliding frames need rows of the adjacent range, so those stay in one task.

## Results

`bench sql --workloads devices --workload-scale 0.5` (5 million rows), 2 workers of 2 cores on a heavily overloaded machine. Milliseconds,
the median and range of three alternating runs.

| Statement | Before | After | DuckDB |
| --- | --: | --: | --: |
| Sorted write | 1,216 (1,116-1,232) | 629 (550-763) | 882 |
| Global `rank` | 518 (492-675) | 391 (312-413) | 336 |
| `OFFSET 1000000`, by row numbers | 236 (206-260) | 346 (339-360) | 206 |

The offset became slower, which was not expected: one task merges only the rows up to the limit, while the ranges sort them all. A limit that
ends in the first half of the rows therefore stays in one task below 8 cores. That threshold is an estimate; more cores were not measured.
The profile of the global rank is flat: the range search has 13%, and the gathers of columns 12%.

# Hot keys in windows and outer joins

## Problem

Only the probe side of a join [could divide a hot key](skewed-joins.md). With 80% of the rows on one key, or NULL, one task got them all in a window, and in an outer join whose smaller, preserved side was the build side.

## Joins

| Option | Decision |
| --- | --- |
| Shuffle NULL keys by a hash of the other columns | Not built. It does not help other hot keys, and loses the partitioning by pages |
| Divide the hot build partition, and repeat its probe rows | Not built: a further kind of task |
| **Make the preserved side the probe side** | Chosen. The scheduler already divides it. The larger side is then built, so the join is swapped only if the hot key's rows times the cores exceed that side |

## Windows

The [parallel window](parallel-sort.md) sorts ranges, and adds the totals of the earlier ranges. It now also takes partition keys, which lead the order, and keeps its totals by range and partition.
That works for few partitions, since the totals are broadcast. If a few partitions are hot among many, the plan is a union of the ordinary window on the others and the parallel one on a second scan of those.

`lag` and `lead` need the edge rows of the neighboring ranges. A top-1 in the reverse order would find them cheaply, but would have to reverse the operator's tie-break on all other columns exactly.
So a second read sorts each range again. We assumed three times the work in all, and divide a key only from three cores' share.

Hot keys come from the master's [sample](wrong-estimates.md). The plan has their hashes, so a collision only moves another key to the parallel window, and a view's plan gets none.

## Measurements

6 million rows with 80% on one key, on 8 workers of one core and 512 MB, at a load average of about 90. The ranges are of three alternating runs after one warm-up, and all results were equal.

| | Largest task after the shuffle, in even shares: off; on | Seconds: off; on | Task CPU seconds: off; on |
| --- | --- | --- | --- |
| `lag` | 6.4; 1.1 | 2.1-3.5; 0.6-1.2 | 2.0-3.0; 2.8-4.4 |
| `LEFT JOIN` on NULL keys, with 15 million rows | 1.9; 0.6 | 1.0-1.5; 0.5-0.8 | 1.6-2.0; 1.4-1.7 |

The window costs 1.2 to 1.7 times the CPU time, so three cores' share is a cautious threshold. The scans before the shuffles reached 1.9 even shares, because workers claim their splits.

## Open

- A median of three groups still gave one task 2.7 even shares; which stage was not traced.
- `FULL JOIN`, a hot key on both sides, and keys that are computed or come from an aggregation.
- Windows with other frames, offsets or floating-point sums, and hot partitions among many above a join.
- The sample ignores the scan's filter.
- Drivers are still sized by their input alone.

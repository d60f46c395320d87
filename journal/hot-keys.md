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

MEASUREMENTS

## Open

- `FULL JOIN`, a hot key on both sides, and keys that are computed or come from an aggregation.
- Windows with other frames, offsets or floating-point sums, and hot partitions among many above a join.
- The sample ignores the scan's filter.
- Drivers are still sized by their input alone.

# Skewed joins

## Problem

One task read all rows of a hot partition, so a join with half its rows on one key probed those on one core, however many
the cluster had.

## Decision

The hot partition is divided by producer task, and each piece reads the whole partition of the other inputs. Salting the
key would need the hot keys before the shuffle; the reported sizes need no statistics and no change to the writer.

- Partitions are weighed by rows, because a constant key compresses well.
- The coordinator keeps each producer's largest partition and no other size per producer. That is enough to cut evenly when
  the hot rows are in few files.
- A piece has at least as much probe input as repeated input, so splitting at most doubles a partition's work.
- The layout names producer tasks, not positions in the commit list, which omits the tasks without rows.

## Measurement

48 million rows joined to 16 million unique keys and summed, on 4 workers of 2 cores. Medians of 5 alternating runs after a
warm-up, on a shared 32-core machine at load average 96 to 169, so the times are rough. Splitting was disabled by adding a
`random()` term, which makes the stage indeterminate and adds work per row.

| Probe side | Splitting | Query, ms (range) | Slowest join task, ms | Join tasks | Rows of the largest task |
| --- | --- | --- | --- | --- | --- |
| Uniform | Allowed, none occurs | 1,732 (1,515 to 2,175) | 1,558 | 8 | 8.0 million |
| Uniform | Disabled | 1,772 (1,480 to 2,095) | 1,556 | 8 | 8.0 million |
| Half on one key | Allowed | 1,166 (975 to 1,455) | 731 | 13 | 9.8 million |
| Half on one key | Disabled | 1,176 (999 to 1,781) | 990 | 8 | 25.2 million |

The skewed join takes 0.67 times as long as the uniform one, but not because of splitting. We expected the hot task to
dominate. Its rows are much cheaper than the others, probably because their probes stay in the CPU cache, so at 8 cores the
query time did not change. The unsplit task keeps its 25 million rows as cores are added and the pieces shrink, so the
gain should appear on larger clusters; that has not been measured.

## The scenario

`bench scenario skewed-join` writes the join's rows, as the nightly job does, so a hot row costs as much as any other.
On 16 cores of an idle machine, at scale 5, with 3 alternating runs of each join:

| Splitting | Uniform, s: median (maximum) | Half on one key | Ratio |
| --- | --- | --- | --- |
| Disabled | 2.01 (2.19) | 3.37 (3.60) | 1.67, which fails the target of 1.5 |
| Enabled | 2.05 (2.05) | 1.74 (1.75) | 0.85 |

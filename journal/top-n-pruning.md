# Top-N bounds in scans

## Problem

`ORDER BY ... LIMIT` decoded every column of every row. On data that is stored in the opposite order, each batch also replaced all candidates.

## Decision

The first key of the operator's N-th row is a runtime filter that only narrows. The scan applies it to row groups, pages, cached blocks and rows, and decodes other columns only
for the rows that pass. Each driver sorts its splits by the key's statistics, up to 64 files at a time, and reads the first row group alone if no other condition applies.

- Ties pass, because later keys and the other columns break them.
- `DESC` puts NULL first, so the filter can accept NULL. Unlike a join's filter, it therefore never enters the NULL-extended side of a join.
- The bound belongs to one operator. A bound shared by tasks would prune more, but a rerun's output would differ from the lost one.

## Measurements

`SELECT * ... LIMIT 100` over three ranges of 10 days (75 million rows) at scale 68, on four new one-core workers of a busy machine. CPU-seconds of the workers, in one run each; the results were equal.

| Order | `top_n_pruning` off | On |
| --- | --- | --- |
| `event_time DESC` | 23.4, 10.8, 6.4 | 9.0, 1.2, 0.7 |
| Then `charge DESC` | 2.4, 2.2, 4.1 | 8.9, 3.7, 3.1 |
| Then `charge DESC` of 1% of the rows | 4.0, 2.0, 4.7 | 11.2, 5.5, 3.5 |
| All nine | 60.1 | 46.8 |

**The experiment is confounded.** The three queries share a range, and the first range includes JIT warm-up. Without pruning, the first query fills the cache for the other two; with it, they
pay for that themselves. It shows a gain for a clustered key, and none for a random one. There, each of a driver's row groups is likely to hold one of its best 100 rows, so only pages can be skipped, and a chunk that is
admitted to the cache is read whole.

Not built: reading the other columns' bytes only after the filter has run, and fetching them only for the final N rows.

# Top-N and sessions on large keys

## Problem

[A recomputation](incremental-operators.md) loaded all rows of each changed key. A top 10 of a revised view has one key, so each checkpoint read the whole view.
A key beyond memory restarted its job five times, which stalled the other outputs for a minute.

## Options

These were compared by reasoning.

| Option | Problem |
| --- | --- |
| A tree of top-N stages over hash buckets | Every level stores the rows of small keys again, and most keys are small. No help for sessions |
| Keep some more than N rows apart, and refill by a scan | A key that loses its first rows, as under `retention`, scans in every checkpoint |
| Stream the whole key through the spilling operators | Bounded memory, but the time still follows the key |
| **Sort each key's rows in the store** | Ties in the first sort key are in no order |

A position in the merge tree has 126 bits. They now hold 40 bits of the key's hash, the sort's 64-bit prefix and 22 bits of the row's hash, so files, indexes and merges are
unchanged. The block index shows which keys are large. Small keys keep their path, in which one run of the batch plan covers thousands of them.

- A top-N, or a single `min` or `max`, reads from the key's start until a row is rejected and its ties have ended. It does so before and after the changes. A cached
  result would save one pass, but a retraction can precede its row, so each candidate would need a lookup anyway.
- A session reads a range around the changes, and doubles it until both ends have a gap.
- An aggregation by session over appended rows stores one row per session. Otherwise an endless session would still be read whole.

## Results

CPU milliseconds of one step with 100 new rows on one key, in the single-threaded simulation: the median of 21 steps, one run each on a shared machine.
"Before" has `large_key_ranges` and `session_merging` off. Each query uses only one of the two.

| Query | 20,000 rows, before | After | 400,000 rows, before | After |
| --- | ---: | ---: | ---: | ---: |
| Top 10 of a revised input | 8 | 7 | 66 | 5 |
| `count(DISTINCT)` by session, 10 rows each | 20 | 7 | 305 | 5 |
| `count(*)` of one endless session | 17 | 7 | 160 | 5 |

## Mistakes

- The limit for a key that is needed whole first had a minimum of 32 MB. On a 512 MB worker, a window function ran out of memory below it, and restarted the job
  five times as before: with its sort and both results, a key takes about six times its size. Without the minimum, the view fails in one restart.
- A failing row removed the result of its whole key. A range cannot know that, so it would have retracted rows that were never emitted. The unit is now the session.
- A scan remembers where the cancelled rows at a key's start end. That position was first kept by hash, which two keys can share.

## Several extremes

`max_by`, and `min` beside `max` or `count`, still needed the whole key, because a store has one order.

| Option | Problem |
| --- | --- |
| Stream the key through the aggregation | No failure, but each checkpoint of the job waits for the scan |
| Cache partial states for ranges of row hashes | A few thousand changes touch most ranges |
| **One sorted stage for each extreme, one for the sums, and one that combines them** | More stages for small groups too |

All stages receive the same rows, and each stores only its key and value, so equal values become one weighted row. `max_by` is the maximum of a row value, which has no sort prefix,
so its first field is stored again as the order. Views that exist keep their plan.

Small groups pay for it. `min`, `max`, `count` and `sum` for 100,000 groups of 4 rows took 13.6 to 22.7 CPU-seconds over 2 million upserts, against 9.2 to 13.1 before, in four warm rounds each on a busy machine.
The planner cannot know a group's size, and the former plan fails on a large one. The feature `split_extremes` switches between the plans.

## Open

Window functions, and aggregations of a revised input with other calls, such as a sum of floats, still need their whole key, but [no longer in memory](bugs/large-key-failed-its-view.md).

# Operators and state of incremental views

## Problem

[The graph of keyed stages](incremental-views.md) needs joins, top-N, window functions and a second aggregation, with state beyond memory.
The merge tree of `20858241` held one aggregate state per key, and each write first read that key.

## Decisions

These options were compared by reasoning, unless a figure is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| State of rows | A second kind of tree on the same runs, files and merges. A write appends weighted rows and reads nothing; merges cancel them | Each row as a group with a count: one lookup per event, and a hash table over all columns |
| Order | 40 bits of the key's hash, then 22 bits that differ by row. A hot key is read and merged in parts | The key's hash alone: a merge reads all rows of one hash at once |
| Join | Merge the sorted changes with the loaded rows | A hash table: both inputs are already sorted for the store |
| Outer, semi and anti joins | Count the old matches again, only for the rows that a change matches | Stored counts rewrite a row for each match. Rerunning the batch join needs a whole key in memory |
| Windows, top-N, `min` after a retraction | Run the batch plan on the old and the new rows of thousands of keys at once. Batch sorts are total orders, so the old result is reproducible | Storing the result doubles the writes |
| Counts and exact sums after a retraction | The planner rewrites them as `sum(x * weight)` for the existing aggregation | A retracting form of each accumulator |
| Files of a view | Each stored row has its position; only a retraction looks one up | A unique key, which many results lack |
| `now()` | Rows are stored by time, and each checkpoint evaluates the threshold | Solving for each row's time is wrong for months and `date_trunc` |
| `retention` | A filter on `now()` over each source, so the batch query stays the oracle. It stores each event once more | A time to live for each operator gives results that no query has |
| Final rows for sinks | The same filter, on the watermark. Revisions cancel in its store | A closing mode in each operator |
| `SESSION` | Two window operators in the logical plan, so batch queries have it too | An operator that merges sessions would not reread a key's history |

## Speed

Thread CPU time of the keyed operators, in ns per Nexmark event, without decoding, channels and Parquet: 2.4 million events in steps of 200,000,
one key group, 96 MB, the median of three runs after one of warm-up. Both versions ran at the same time on a shared machine, where runs differ by up to 30%.

| Change | Before | After |
| --- | --- | --- |
| A merge computed the key group count for each row, with streams | q4 312, q9 513, q19 366 | 304, 429, 347 |
| Strings are prefetched before they are encoded. The profile had blamed the dictionary encoder for these cache misses | q4 304, q20 311, q18 1,007 | 259, 239, 1,042 |
| Session bounds use `first_value` and `last_value` with `IGNORE NULLS`, not `min` and `max` over frames | q11 723 | 399 |
| Senders run the top-N on each batch, unless that keeps over half of it (`RANK_COMBINER`) | q18 1,007, q9 429, q19 347 | 761, 432, 376 |
| Appended rows get a sequence number instead of a hash of their values | q20 262, q11 394, q19 348, q18 751 | 208, 351, 320, 757 |
| A Bloom filter for each file (`STATE_KEY_FILTER`) | q20 266, q9 389, q19 379, q18 848, q7 309 | 208, 328, 320, 757, 330 |

A stored row of 50 to 150 bytes is copied in, sorted, gathered and encoded once, and again in each merge. At an estimated 50 ns for each pass and two passes at
this size, the joins are at two to three times that floor. No function has over a fifth of the profile.

## What failed

- The generated test lost rows in 4 of its first 100 seeds. Two flushes of one checkpoint gave copies of a row the same hash, and a merge then summed them
  into one row of the data file. The view's store now only sorts.
- Not every batch operator repeats its result. `array_agg` without an order, and `sum(DISTINCT)` of 1.0 and 1.00, depend on the order of the input, so a retraction
  could miss its row. The first generator had neither. The planner now sorts the one, and rewrites the other as batch queries do.
- A condition on `now()` below a join with a table made that join take retractions, and so refused `retention` on any view with a lookup. It now moves above the join.
- The first run of the Nexmark scenario got slower with each query: a job's CPU time includes the dropped views of its sources.
- `DISTINCT ON` leaves its `ORDER BY` in the plan, and `ROLLUP` unites its input with constant rows. Both were refused at first.
- A test expected no state after every event had expired. The three newest runs of an idle store never merge, so their rows stay until an erasure.

## Open

- Window functions reread all rows of a changed key. Top-N and sessions [no longer do](large-keys.md).
- A top-N that ends a view stores its rows twice.
- A table cannot be joined after a revising operator, because a retraction would have to find the table's earlier rows.

## Subqueries and temporal joins

`NOT IN`, and `IN` or `EXISTS` within an expression, are mark joins. A mark in `KeyedJoin` would need a NULL in one key group to revise the rows of all others.
Instead the planner writes two left joins: with the distinct values, and with whether the subquery has rows and a NULL. Without a correlation, the second has no key and runs on one core.

A temporal join as a lateral `LIMIT 1` needed no new code; the documented refusal was out of date. `FOR SYSTEM_TIME AS OF` a column is refused, because a source with a primary key has no event time
to order its versions, and the record timestamp would only approximate Flink's result.

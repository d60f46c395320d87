# UPDATE, DELETE and MERGE

## Problem

Corrections to stored rows must work on a table to which a sink appends every two seconds, and whose small files the
sink's job compacts. The first commit rule, "fail if the table changed since planning", could never succeed there.

## Options

None was timed; the choice was by the amount of new execution code and by the conflict behaviour.

| Option | For | Against |
| --- | --- | --- |
| Deletion vectors | Writes only the changed rows | A new write operator and task result. Compaction skips files with vectors, so they would accumulate |
| Copy-on-write in one query, files chosen by statistics | One scan | A join or subquery gives no bounds, so every MERGE rewrites the table. No row count for the command tag |
| Copy-on-write in two queries | Rewrites only files with a changed row. Exact counts and the 21000 check come from the first query. No new operator | Conditions are evaluated more than once, so volatile ones are refused |

The third was built first, with both queries as generated SQL. It was wrong. It assumed that a source without volatile
functions gives the same rows each time, because sorts break ties on the remaining columns. But each copy of the source kept
other columns. An `UPDATE ... FROM (SELECT DISTINCT ON ...)` of 100 rows left 49,901 distinct ids of 50,000.

## One job over row positions

One [shared stage](shared-rows.md) now holds the file, position and assigned values of each changed row. The write scans the
files that this stage names, and joins the changes by position. Its tasks report the replaced files and the row count, so no
query runs during planning. A runtime filter on the path skips the other files after their footers. A plain predicate on the
target is evaluated again instead of joined. Deletion vectors stayed out: a deleted row would remain in storage.

A stage divides either splits or partitions, so a union with the inserted rows would shuffle every rewritten row and lose the
order of the files. Inputs that fit a broadcast are therefore joined to a scan of one row, which one task reads.

Moved rows, also those of compaction, store `_row_id` and `_last_updated_sequence_number`, as Iceberg version 3 requires.

Seconds for a table of 4 million rows on 2 workers of 2 cores; range of three runs after one warm-up. The versions ran one after
the other, at a load average of about 60, so only large differences mean anything.

| Statement | Two queries | One job |
| --- | --- | --- |
| `DELETE` of one row, pruned by statistics | 0.09-0.13 | 0.11-0.17 |
| `DELETE` of one row, not pruned | 0.10-0.13 | 0.14-0.22 |
| `UPDATE` of all rows | 0.29-0.32 | 0.22-0.30 |
| `UPDATE ... FROM`, 2 rows | 0.19-0.28 | 0.18-0.20 |
| `UPDATE ... FROM`, all rows | 1.25-1.59 | 1.56-1.69 |
| `MERGE` of 20,001 rows | 0.15-0.20 | 0.22-0.31 |
| `REPLACE WHERE` of 1 million rows | 0.06 | 0.12-0.15 |

`UPDATE ... FROM` of all rows first took 1.49-1.87 s. The filter that keeps one match per row was estimated to pass one row, so
all changes were broadcast, and 8 spilling tasks read 39 million rows. With a corrected estimate that join is partitioned by
position. That gained no time at this size, but its work no longer grows with the task count. It loses the row order of a table
without a sort order.

## Conflicts

Checking only that the replaced files still exist lets appends pass, but it is wrong for two upserts of one new key, or
two `REPLACE WHERE` of one empty day: neither replaces a file, and both would insert. The log therefore keeps the id of
each table's last rewrite, and rewrites of a table are serializable. The cost is that rewrites of different partitions
conflict too.

A retry alone does not get past compaction: a rewrite that takes longer than the compaction interval would lose every
time. An intent in the log names the table, and a checkpoint drops a finished compaction of that table. The intent was
first written after planning, which left the whole first query unprotected; it now precedes the snapshot. A checkpoint
that was already preparing its commit could still land a compaction after the rewrite's tasks had ended, which gave 40001 at
`COMMIT`. This was found by reading the code, not by a test. The start of a rewrite now writes a key of its table, on which
a checkpoint with a compaction is conditional. A condition on all intents would have conflicted with every `INSERT`.

Checkpoints first bypassed the commit queue. A transaction whose commit takes longer to prepare than the checkpoint
interval then lost every compare-and-swap on a sink's table. A checkpoint now takes its turn in the queue, but waits at
most 10 s for one statement, against 60 s between statements, to keep output visible within 30 s.

## In the fault suite

One client rewrites the table of a second sink with `UPDATE`, `MERGE`, `REPLACE WHERE` and a transaction of `DELETE` and
`INSERT`. Its own rows are checked as a register, and the sink's rows by the exactly-once rule, so the checker needed no new
model. `COPY FROM` and `add_files` are appends to the ledger. The first run of all six scenarios had 294 successful rewrites
and no violation. The suite does not assert that a compaction committed between two rewrites.

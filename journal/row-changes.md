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

The third was chosen. Both queries are generated SQL, so name resolution, coercions and decorrelation are the planner's.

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

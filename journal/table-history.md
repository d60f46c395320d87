# Retained snapshots, column changes and conflicts of rewrites

## Which snapshots to keep

Every commit expired its predecessor, so one wrong `INSERT OVERWRITE` was permanent. A sink commits 43,200 times a day, and each
commit writes the whole list of snapshots.

| Option | Cost |
| --- | --- |
| Iceberg's rule: every snapshot for a period | 129,600 snapshots in 3 days, and every small file that compaction has merged |
| The last N snapshots | A sink pushes the useful one out in 2N seconds |
| One snapshot an hour | The state just before the mistake is usually not among them |
| The snapshot that a statement replaces (chosen) | None for streams. A time between two statements on a sink's table has no snapshot, and is an error |

A client can also write thousands of times a day, so there is a limit of 100. Dropping the oldest would lose the state before a
runaway script. We drop versions before appends first, and then the one closest in time to its predecessor.

A restore point keeps its metadata file as well as its snapshot. Time travel is then an ordinary scan of that file, with the
columns and statistics of its time, and pins and stored plans needed no change. A rollback copies the statistics back from it;
otherwise the optimizer would plan the restored table with the distinct counts of the bad overwrite.

`CREATE OR REPLACE` writes a new directory with new field ids, so no Iceberg history can span it. The log keeps the replaced
tables instead, and a rollback swaps one back in.

A rollback could keep the rows that a sink has appended since, if it could tell them apart. After a `DELETE`, compaction merges
older and newer rows into one file, so files cannot. It is refused unless forced.

The leader expires snapshots of idle tables with a commit. Checks that compared metadata locations would then fail a nightly
`INSERT OVERWRITE t SELECT ... FROM t` with 40001, because the snapshot of three nights ago expires during the job. A version
therefore records the range of earlier versions with the same content.

Expiry alone did not erase a customer: the manifest entry of a deleted file, the table's column totals and the previous metadata
file all held minimum and maximum values. `expire_snapshots` rewrites or deletes these too.

## Views and column changes

A view is text. After a `DROP COLUMN`, a name in a subquery can bind to an outer column, and a column alias list shifts, both
without an error. Searching the text for the name misses the second. The statement plans each view of the table before and after
the change, and fails unless the view returns the same columns from the same table columns.

A sink writes by field id, so its files stay valid after any change. But it would go on storing a dropped column, and rejecting
the values for which a column was widened, so only a rename is allowed.

## Conflicts of rewrites

Any two overlapping rewrites of a table conflicted: 7 of 8 backfill jobs of different days failed.

Comparing the removed files is not enough. Two `REPLACE WHERE` of an empty day remove nothing and both insert, and a `DELETE`
with a subquery reads partitions that it does not write. If another rewrite has committed, a rewrite now prunes the current
version with the filter of each of its scans of the table, and commits if that selects the same files as before. It is then
equivalent to running at its commit. All 8 jobs commit.

An append alone is still ordered after the rewrite. Together with another rewrite it is not, because that one may have read the
append, which would close a cycle. So late events in a backfilled day can still give 40001. So does any other rewrite if the
transaction has queried the table, or the statement has read it during planning: those filters are not recorded.

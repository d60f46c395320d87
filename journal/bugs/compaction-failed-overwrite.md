# A compaction failed an INSERT OVERWRITE that read its table

**Who found it.** An independent model-run test of known leads at 5caccb41.

**How it showed.** The commit gave 40001, although no user had written the table.

**Cause.** The conflict check took every new snapshot for a change of the rows.

**Fix.** A version that only merges files counts as equal to its base, like one that only expires snapshots. That also covers `CREATE OR REPLACE TABLE`, `TRUNCATE` and `DROP` after a read, and a sink's compaction. Suspending the compaction would not cover a read that precedes the statement. A row change under `REPEATABLE READ` moves its snapshot of the target past such versions. It still fails after an append and a compaction, whose files mix visible and invisible rows. Its snapshot has no positions in those files. Restoring the compacted files was rejected: they are already queued for deletion. So was suspending the compaction of all tables during every such transaction.

**Test.** `TableMaintenanceTest.compactionDoesNotFailAStatementThatReplacesAllRows` and `compactionDoesNotFailARowChangeUnderRepeatableRead`.
`RowChangeTest.updatesUnderRepeatableReadAfterAnAppendAndACompaction` is an expected failure.

# Incremental reads omitted all rows before a transaction with two writes

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** Spark's `readStream` and `changes` returned only the rows from the second `INSERT` of a transaction on,
although the table set `snapshot_retention`.

**Cause.** The first statement's snapshot was expired, so that nobody sees it, but it stayed the parent of the second.

**Fix.** In such a table, `TransactionSnapshots` replaces the transaction's snapshots by one with their net change. Keeping both
would show other engines a state that was never committed. Each further write of a transaction writes the manifest entries of all
its files again; that was not measured. Appends around a compaction of older files stay separate snapshots, because readers of
appends skip an overwrite. A history that already has a gap keeps it.

The first version stopped at the first ancestor with a restore point. After a rollback to a snapshot whose restore point then
expired, it added that snapshot's files again, and a later expiry deleted them. It now compares sequence numbers.

**Test.** `ExternalCommitTest.transactionAddsOneSnapshotForIncrementalReaders` and
`TableHistoryTest.transactionsAddOneSnapshotEachAndKeepTheirFiles`.

# A rollback across CREATE OR REPLACE deleted the newest snapshot

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** After two inserts and a `CREATE OR REPLACE TABLE`, a rollback to the first snapshot made the second one 42704,
and deleted its data file.

**Cause.** A version becomes a restore point only if it was committed. `TableCommit` looked for the committed version among the
current relations alone, so it took a predecessor's last version for one that the transaction had written.

**Fix.** `ReplacedTables.findCommittedVersion` answers that question for relations and predecessors alike. The restore point ends
when the table was replaced, not at the rollback, so that no two versions are valid at one time.

**Test.** `TimeTravelTest.keepsTheLastSnapshotOfAReplacedTableThroughARollback` and `retainsEveryCommitOfRandomTransactions`.
`TableEvolutionTest` had relied on the missing row of the listing, and now asserts both rows.

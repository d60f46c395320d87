# A rollback across CREATE OR REPLACE discarded a sink's rows

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** A sink appended to a replaced table and was dropped. An unforced rollback to a snapshot from before the
replacement succeeded instead of failing with 55006.

**Cause.** Only the table that holds the target snapshot was checked for later stream commits.

**Fix.** A rollback to a predecessor checks all tables of the history. It uses the oldest retained version that includes a table's
last stream commit, which the metadata of earlier releases also gives. If that version has expired, a later one stands in, so the
check can refuse too much, which the third argument overrides. Checking only the tables that follow the target in the list was
rejected, because rollbacks reorder that list.

**Test.** `TableEvolutionTest.protectsASinksRowsFromARollbackToAReplacedTable`.

# Concurrent column changes moved or lost values

**Who found it.** Independent model-run tests of stored tables and of client histories at 39e6f95. A model-run review found the migration case.

**How it showed.** After two concurrent `ADD COLUMN`, one transaction's values were in the other's column. A staged `DROP COLUMN` dropped whichever column had the name at the
commit. `ADD b; UPDATE SET b = a; DROP a` turned the value of a concurrent insert into NULL, whichever committed first.

**Cause.** A column edit was applied again by name, and `ADD COLUMN` then took the next field id, while the data files kept the first. `DROP COLUMN` had no conflict
check, and a write did not check that its columns still existed.

**Fix.** An edit is bound to the field id that it resolves or assigns, and another id is 40001. `DROP COLUMN` has the check of `TRUNCATE` if the transaction has queried or
written the table. A write fails if a column in which it has values was dropped. Two simpler rules were rejected because they fail ordinary work on a busy table:
a check after any use of the table (two `ALTER TABLE` in one transaction), and a conflict for every dropped column (inserts that no longer name it).
A driver's buffered batch used to fail after any column change; it now follows the same rule. The cost is that two overlapping transaction blocks cannot both add a column to one table.

**Test.** `TransactionConflictTest.stagedStatementConflictsWithAChangeOfItsColumns`, `stagedStatementCommitsBesideAnIndependentChange` and
`bufferedInsertFollowsColumnChangesThatLoseNoValue`; `TransactionInterleavingTest`.

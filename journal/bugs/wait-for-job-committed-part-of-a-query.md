# WAIT FOR JOB committed the first part of a query

**Who found it.** Independent model-run tests of stored tables and of client histories at 39e6f95.

**How it showed.** The query `TRUNCATE report; WAIT FOR JOB load; INSERT INTO report ...` failed with the job, and left the table empty.

**Cause.** The wait committed the implicit transaction so that a preceding `CREATE JOB` or `EXECUTE JOB` could run, whatever else was staged.

**Fix.** It commits only if all staged changes are job statements, and otherwise fails with 25001, as in a transaction block. A query that writes and then waits needs a `COMMIT` in between.

**Test.** `TransactionConflictTest.waitForJobCommitsNoOtherWrite`. One case of `SessionTest` relied on the partial commit, and now sends its `UPDATE` separately.

# A job that creates a temporary table was accepted

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** `CREATE JOB j AS CREATE TEMP TABLE ...` succeeded, and its run failed with 3F000. The manual promises 0A000.

**Cause.** Only the resolution of a name in an existing temporary schema refused it.

**Fix.** `CREATE JOB` checks the statement's target. There is no cost.

**Test.** `TransactionConflictTest.jobCannotCreateATemporaryTable`.

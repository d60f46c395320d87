# A cancelled write committed

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** `CANCEL JOB` of a `DELETE` in an open transaction, which `system.jobs` listed as running, succeeded. The transaction then committed the deletion.

**Cause.** The job stays registered until its transaction ends, but its cancellation ended with the statement.

**Fix.** The job records the cancellation, and the commit fails with 57014 unless a savepoint has undone the write. Once the commit has started, `CANCEL JOB` fails as for a finished job.

**Test.** `TransactionConflictTest.cancelledWriteDoesNotCommit`.

# Failed backfills were forgotten

**Who found it.** An independent model-run test of tables and jobs at 39e6f95.

**How it showed.** After 365 failed backfills, an operator repeated each one that `WAIT FOR JOB` named. It then succeeded
with 198 days loaded.

**Cause.** `DurableJob.listFailedBackfills` returned at most 100 runs, and `withNewRun` evicted the others.

**Fix.** Every failed backfill stays until it succeeds or is cancelled. To keep the job's record bounded, a backfill for a
new timestamp is refused with 53000 while 1,000 have failed.

**Test.** `DurableJobTest.everyFailedBackfillIsReportedUntilItSucceeds`.

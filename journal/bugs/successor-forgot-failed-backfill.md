# A job that runs AFTER another forgot its failed backfill

**Who found it.** An independent model-run test of tables and jobs at 5caccb41.

**How it showed.** The successor failed for one of three days, and `WAIT FOR JOB` returned without an error.

**Cause.** Its runs never had `isBackfill`.

**Fix.** They inherit it. No cost.

**Test.** `JobDefinitionTest.successorReportsItsFailedBackfill`.

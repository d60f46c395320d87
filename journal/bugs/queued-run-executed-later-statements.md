# A queued run executed the statements of a later submission

**Who found it.** An independent model-run test of tables and jobs at 5caccb41.

**How it showed.** Three loads under one job name loaded the days 1, 3 and 3. A replacement also ran a paused job.

**Cause.** Only the first unfinished run kept its definition.

**Fix.** Every unfinished run keeps it, up to 2 million characters in all, so a corrected job no longer changes its queued backfills. A submission to a paused job is refused.

**Test.** `JobDefinitionTest.eachQueuedRunKeepsItsStatements`.

# PAUSE JOB discarded the due times before the pause

**Who found it.** An independent model-run test of tables and jobs at 5caccb41.

**How it showed.** A due time that passed during a long run got no run after `PAUSE JOB` and `RESUME JOB`.

**Cause.** Missed due times existed only as `nextDueTime`, which a pause or a new schedule replaced.

**Fix.** Both first queue a run for each. Beyond 1,000 unfinished runs, one failed run names the rest.

**Test.** `DurableJobTest.pauseAndNewScheduleKeepTheDueTimesThatHavePassed`.

# A cancelled run left its plan in the warehouse

**Who found it.** An independent model-run test of client histories at 39e6f95.

**How it showed.** Of 40 jobs that were cancelled within 20 ms and then dropped, 20 left a file in `_plans`, with the statement's literals.

**Cause.** The plan is written before its location is logged, and the end of a run deleted only a logged location.

**Fix.** The end of a job's current run always schedules its plan directory for deletion. The collector's second pass, a minute later, removes a
plan whose write was in progress. A run without a plan now costs one garbage entry. Files that were left earlier stay.

**Test.** `PlanningCancellationTest.cancelledRunStopsPlanningAndLeavesNoPlan`.

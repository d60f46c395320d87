# EXPLAIN disclosed the hidden rows of a recursive view

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** A view's reader found a hidden salary with ten `EXPLAIN ANALYZE` statements. A plain `EXPLAIN` gave the count of the hidden rows.

**Cause.** A recursion runs during planning and leaves constants, so the privilege check found no scan in the plan.

**Fix.** `PlanEvaluator` checks the scans of what it runs, and the plan carries the result in the new field `hasHiddenRows`, which durable jobs store.
Such a plan is not printed, and its stages are hidden. Omitting only the metrics would leave the row counts and limits in the text.

**Test.** `PrivilegeTest.hidesPlanAndStagesOfRowsThatWereReadDuringPlanning`.

# A recursive query's copy of a sink's table lacks the events before the commit

**Who found it.** A model-run review of the fix of [outdated copies](copy-of-sink-table-lacks-events.md). 39e6f95 has it too.

**How it showed.** A transaction copied a running sink's table through `WITH RECURSIVE`, and moved the sink to the copy. It
committed without 40001, and the events before `COMMIT` were only in the old table.

**Cause.** `PlanEvaluator` runs the recursion during planning, and `CopiedTables` gets only the scans of the final plan.

**Fix.** `PlanEvaluator` passes the plan of each of its jobs to `CopiedTables`, for queries, writes and `EXPLAIN`.

**Test.** `StreamHistoryTest.refusesOutdatedCopyOfARecursiveQuery`.

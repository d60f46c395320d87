# The counters of a job revealed the hidden rows of a view

**Who found it.** An independent model-run review of the access control fixes.

**How it showed.** A role with `SELECT` on only a view saw `shuffled_bytes` and `task_count` of its queries in `system.jobs`, `system.job_runs` and
the HTTP API. Its condition moves below the view's join, so they show whether a hidden row matches. With `SELECT` on the table but no `USAGE` on its
schema, it saw stages and `EXPLAIN ANALYZE` metrics too.

**Cause.** Only stages and operators were checked, and by the table's grant alone.

**Fix.** The planner marks a plan whose views read a relation or file that the user cannot, by the full check of a read. Its counters are NULL for all
but superusers, so the shell and the web UI show no progress for it. Stored plans and runs have one more field, which is false in earlier ones.
Durations and the totals of nodes stay visible.

**Test.** `PrivilegeTest.hidesCountersOfJobsThatScanTableBehindView`.

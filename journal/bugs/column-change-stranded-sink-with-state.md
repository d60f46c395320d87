# The steps for a column change left a de-duplicating sink without a continuation

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** After the drop and the change, `'resume'` was 0A000, and a sink without it was 55000 with the advice to use `'resume'`.

**Cause.** Each change of a written column required a drop, although offsets alone cannot continue a sink with state.

**Fix.** Such a sink follows a wider type and `DROP NOT NULL` in place (`SinkColumnChange`). Its statement is planned for the old and the new columns,
and the final stages are replaced if the state stays the same. If the query has the old type, a cast of the result suffices. Otherwise the 2BP01, the
notice of `DROP SINK` and the 55000 name steps that work.

**Test.** `SinkLifecycleTest.sinkThatCannotBeResumedFollowsAWiderType` and `sinkWithPendingRowsFollowsTheChangesThatItsStateAllows`.

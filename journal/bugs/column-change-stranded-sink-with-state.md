# The steps for a column change left a de-duplicating sink without a continuation

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** After the drop and the change, `'resume'` was 0A000, and a sink without it was 55000 with the advice to use `'resume'`.

**Cause.** Each change of a written column required a drop, although offsets alone cannot continue a sink with state.

**Fix.** Such a sink follows a wider type and `DROP NOT NULL` in place (`SinkColumnChange`). Its statement is planned for the old and the new columns,
and the final stages are replaced if the state stays the same. If the query has the old type, a cast of the result suffices. Otherwise the 2BP01, the
notice of `DROP SINK` and the 55000 name steps that work.

**Test.** `SinkLifecycleTest.sinkThatCannotBeResumedFollowsAWiderType` and `sinkWithPendingRowsFollowsTheChangesThatItsStateAllows`.
The pending rows of `allowed_lateness` have the table's types, and no migration rewrites them, so `sinkWhoseStateHasTheNarrowerTypeFollowsAWiderType` is expected to fail.

## `DROP COLUMN`

The first fix still refused `DROP COLUMN`, so users would drop the sink with its pending rows. The sink now omits the column from its final stages and keeps its state.
`DroppedSinkColumns` records the column, because the stored statement still fills it, and a later change of a type plans that statement again.
`SinkLifecycleTest.sinkThatCannotBeResumedFollowsDroppedColumns` tests it.

## Why `DROP SINK` is not refused while rows are pending

A row that is not final is no result of the sink: a later event can change or remove it, so writing it at the drop would be a wrong answer. The drop ends the sink at its last checkpoint, as it does for unread events.
The loss was in what followed, and each such path is now exact or refused: `'resume'` is 0A000, a new sink of the non-empty table is 55000, and no column change needs the drop.

| Option | Assessment |
| --- | --- |
| Refuse without `FORCE` | The newest window is always pending, so every `DROP SINK` and `DROP SOURCE CASCADE` of such a sink would fail. `FORCE` also deletes the error rows |
| Write the pending rows | They are partial counts, or alerts that a later event withdraws |
| **A notice, and no inexact continuation** | `PAUSE JOB` keeps the rows for a user who wants to continue later |

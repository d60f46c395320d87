# A dropped column still rejected a sink's events

**Who found it.** An independent model-run test of sinks at 7144cd23.

**How it showed.** After `DROP COLUMN`, a sink with state or a view sent events to its error table because a value did not fit the dropped `varchar(5)` or `smallint`.

**Cause.** The drop removed the column from the last projection. Its conversion is in an earlier one, or in the output of an aggregation.

**Fix.** `UnusedValues` replaces with NULL each value after the sink's state that no written column needs.
An independent test showed that this missed the pending rows of `allowed_lateness`, which are converted before their state. NULL would not cancel a stored row there, so such a value becomes NULL only if it fails.
A pending row that was already in the error table at the drop can stay there.

That change first wrote each window twice that changed after the drop, as an independent model-run test of clients found. Its `try_cast` had a NULL operand, and so was folded to NULL:
no retraction equalled its stored row. The test had selected no column that differed between the two rows.

**Test.** `SinkLifecycleTest.droppedColumnRejectsNoEvent` and `droppedColumnRejectsNoPendingRow`.

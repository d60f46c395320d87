# The steps for a column change deleted the events that the sink had rejected

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** An id overflowed `INTEGER`. After `DROP SINK`, the widening and `startup_mode = 'resume'`, the event was in neither the table nor the error table.

**Cause.** The drop removed the error table, and the new sink continued after those offsets.

**Fix.** A non-empty error table outlives its sink as the ordinary table `NAME_dropped_errors`, and a resumed sink takes it back
(`DroppedErrorTables`). Refusing the drop would have broken each script that drops a sink, and a hidden table could not be erased. Taking it back needs
cluster version 5.

**Test.** `SinkLifecycleTest.resumedSinkContinuesTheErrorTable`, `dropKeepsErrorRowsUnlessItIsForced` and `cascadingDropOfSourceKeepsErrorRows`.

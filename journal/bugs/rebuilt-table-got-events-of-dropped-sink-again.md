# After a sink's table was rebuilt by renames, a new sink appended all events again

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** After dbt's create, rename, rename and drop, `'resume'` found no dropped sink, and a plain `CREATE SINK` repeated every event. Without a pause,
the sink went on appending to the backup table.

**Cause.** The record of the dropped sink had only the table's id and last name, which were those of the backup.

**Fix.** Sinks and their records keep every name of the table (`SinkTargets.recordRename`), from cluster version 5 on. A rename to a former name of a
running sink's table is 2BP01.

**Test.** `SinkLifecycleTest.tableThatIsRebuiltByRenamesKeepsItsDroppedSink` and `refusesRebuildThatLeavesARunningSinkOnTheBackup`.

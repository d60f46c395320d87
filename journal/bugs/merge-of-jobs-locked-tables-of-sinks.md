# A view of two sources turned the tables of their sinks into error tables

**Who found it.** Independent model-run tests of views and of operations at 5caccb41.

**How it showed.** After `CREATE MATERIALIZED VIEW ... orders JOIN scans`, writes, renames and drops of the sinks' tables were 55006, and a grantee's
`SELECT` was 42501. No statement undid it.

**Cause.** `StreamJobs.moveOutputs` stored the new job id in both tables of each moved output. A table with a job id is an error table.

**Fix.** Only a view's table and error tables get the id. At its start, a master removes the id from each table that is no output's error table
(`SinkTableUpgrade`). No format changes.

**Test.** `SinkLifecycleTest.mergeAndSplitOfJobsLeaveTablesOfSinksWritable` and `startupUnlocksTablesThatAnEarlierReleaseMarkedAsErrorTables`.

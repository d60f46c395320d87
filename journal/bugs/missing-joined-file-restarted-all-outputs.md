# A missing file of a joined table restarted all outputs

**Who found it.** An independent model-run test of the core, as a lead from the source code.

**How it showed.** After a file of a joined table was deleted, the job restarted without end, and no output of the source
committed.

**Cause.** The coordinator treats a missing file as a failure of the environment, which it attributes to no output.

**Fix.** In the planning or the load of a joined table, it counts as damaged data. After five attempts, only that output fails.

**Test.** `StreamIsolationTest.failsOnlyTheViewWhoseJoinedFileIsMissing`.

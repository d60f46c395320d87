# A missing file of one view restarted all outputs

**Who found it.** A model-run review of the [fix for joined tables](missing-joined-manifest-restarted-all-outputs.md). An independent
model-run test reproduced it, and found the same for state files.

**How it showed.** Without the metadata file, the manifest list, a manifest or a state file of one view, the job restarted without end,
and no output of the source advanced.

**Cause.** The coordinator took each of them for a transient I/O error.

**Fix.** They count as damage, so the output fails after five attempts. `TableCommitException` classifies the metadata, and the worker
the state files. A worker without the warehouse's mount is treated as before: the job avoids it if it cannot read, and retries while the
master does not see its new files.

**Cost.** If a file is absent for five attempts and then returns, the output needs `RESUME JOB`, unless
[the master missed the whole warehouse](warehouse-outage-failed-a-view.md).

**Test.** `StreamIsolationTest.failsOnlyTheViewWhoseOwnMetadataIsMissing` and `failsOnlyTheViewWhoseStateFileIsMissing`.

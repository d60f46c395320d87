# A missing manifest of a joined table restarted all outputs

**Who found it.** A model-run review of the [fix for a missing data file](missing-joined-file-restarted-all-outputs.md).

**How it showed.** Without a manifest, the manifest list or the metadata file of a joined table, the job restarted without end.

**Cause.** The catalog reports a missing file as an I/O error, which the coordinator attributes to no output.

**Fix.** `JoinedTableTracker` reports it as a missing file, so only that output fails, after five attempts.

**Test.** `StreamIsolationTest.failsOnlyTheViewWhoseJoinedManifestIsMissing`.

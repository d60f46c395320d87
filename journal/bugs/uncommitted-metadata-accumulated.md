# Uncommitted metadata files stayed in the warehouse

**Who found it.** The project's own record of known limits, and a model-run review of the fix for a killed worker's partial files.

**How it showed.** Each aborted checkpoint left manifests until `expire_snapshots`. In a directory warehouse, the temporary metadata
file of a killed master outlasted that call too, with the bounds of erased rows.

**Cause.** A stream's expiry deleted only the JSON files of other attempts, and listings omit temporary files.

**Fix.** `expire_snapshots` also schedules the deletion of temporary files. Deleting them at once would fail a concurrent commit
with 58030, which now repeats after its conflict. A stream makes the same search once per 128 versions of its table, for up to 1,000
files. That checkpoint reads the manifest list of each retained snapshot, and sets the property `crossdock.orphan-search-version.v1`.
In a table that no stream writes, the manifests of a failed master's open transaction still stay until `expire_snapshots`.

**Test.** `TableHistoryTest.expiryDeletesThePartialMetadataFileOfAKilledMaster` and `streamDeletesTheManifestsOfAnAbortedCheckpoint`.

# A backup succeeded although it could not be restored whole

**Who found it.** An independent model-run test of backups at 5caccb41, by reading the code, and a later review.

**How it showed.** In tests, `BACKUP TO` succeeded after a bit of an earlier copy had changed, and without the files of a replaced table or a restore point.

**Cause.** A copy was reused if it had the right size. Only the files of current versions were required, because other strings of the metadata can name directories or expired snapshots.

**Fix.** A backup compares the checksum of each copy that it reuses, and copies a damaged file again. That costs one read of the reused files; a modification time would miss
the decay of a disk. `RequiredFiles` lists what else must be present: restore points, replaced tables, pinned versions, stored plans, state files and unpublished messages.

Two related faults were found by reading. Each file is now read from its own location, which can be in an earlier warehouse. The first backups of a cluster and of its restored copy
could overwrite each other's files in one location, so each writes `_cluster_ids/ID` before it lists that directory.

**Test.** In `OnlineBackupTest`, `restoresEachBackupIntoAnotherDirectory`, `omitsTemporaryTablesAndFailsWithoutAFileOfTheHistory` and
`refusesALocationThatOverlapsTheWarehouseOrThatAnotherClusterIsWriting`.

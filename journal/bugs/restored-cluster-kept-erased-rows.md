# A restored cluster never deleted erased rows

**Who found it.** An independent model-run test of backups at 5caccb41.

**How it showed.** A paused view needed an erased version during a backup. After the restored cluster had resumed the view, the file with the erased value stayed for good.

**Cause.** The backup copied the pinned files, but not the entries of garbage that list them.

**Fix.** It stores the part of each entry that names copied files. Whole entries were rejected: a location outside the known warehouses is not rewritten, so the restored cluster would delete the original's file.
A backup of an earlier release has no such entries; copy the table with `CREATE OR REPLACE TABLE` and expire its snapshots.

**Test.** `OnlineBackupTest.keepsAnOldVersionThatAJobReleasesDuringTheBackup`.

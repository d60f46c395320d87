# A former partition column could never be dropped

**Who found it.** An independent model-run test of tables and jobs at 5caccb41.

**How it showed.** After a new partitioning, a rewrite and an expiry, `DROP COLUMN` still gave 2BP01.

**Cause.** The check covered every spec that the table ever had.

**Fix.** A spec that no retained manifest uses loses its fields. Removing it would free its id, which an uncommitted write can have. The statement reads the manifest lists only for such a column.

**Test.** `TableMaintenanceTest.dropsAFormerPartitionColumnOnceNoSnapshotUsesIt`.

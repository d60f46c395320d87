# An incremental backup kept a state file of an abandoned history

**Who found it.** An independent model-run test of backups at 5caccb41.

**How it showed.** A view with 50 events showed 11 after its restore and one more event. No checksum failed.

**Cause.** State files are named by checkpoint id, which repeats after a cluster is put back. A backup reused any earlier file of
the same path.

**Fix.** The location of [another history](restore-takes-backup-of-abandoned-history.md) is refused. If the latest manifest
records no history, the backup compares the checksum of each reused file with the warehouse's, and fails on a difference. So
backups read every file until the first one after the upgrade's finalization.

**Test.** `OnlineBackupTest.comparesTheFilesOfAManifestWithoutAHistory`.

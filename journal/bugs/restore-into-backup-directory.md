# A restore could rewrite its own backup

**Who found it.** An independent model-run test of backups at 5caccb41, by reading the code.

**How it showed.** It was not run. With `--warehouse BACKUP/files`, each file would be its own target.

**Cause.** A restore checked only that its warehouse has no claim.

**Fix.** It refuses a warehouse within the backup's `files`. `BACKUP TO` likewise refuses a location whose `files` or `manifests` overlaps the warehouse;
it used to succeed without a copy. Any other parent of the warehouse is harmless, and stays accepted.

**Test.** `OnlineBackupTest.refusesAWarehouseAmongTheFilesOfTheBackup` and `refusesALocationThatOverlapsTheWarehouseOrThatAnotherClusterIsWriting`.

# A backup contained temporary tables

**Who found it.** An independent model-run test of backups, shortly after 5caccb41.

**How it showed.** The Parquet file of a session's temporary table was in the backup, from which nothing is deleted.

**Cause.** Only the restored cluster dropped those tables.

**Fix.** The backup drops them from its copy of the metadata before it looks for files.

**Test.** `OnlineBackupTest.omitsTemporaryTablesAndFailsWithoutAFileOfTheHistory`.

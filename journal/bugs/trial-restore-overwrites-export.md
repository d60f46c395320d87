# A trial restore overwrote the original cluster's export

**Who found it.** An independent model-run test of known risks at 5caccb41.

**How it showed.** A restored cluster repeated a due time that the original had run, and replaced its `COPY TO` file with the rows
of the backup.

**Cause.** A restore started every job and stream at once.

**Fix.** The restore pauses Kafka sinks, and jobs with `COPY TO` that can start by themselves. A pause alone still runs queued
runs and publishes committed messages, so the new keyspace `restore_holds` stops those, and the offsets for a source's `group_id`,
until `RESUME JOB`. A recovery now needs that statement for each. A master of an earlier release ignores the keyspace.

A second independent model-run test found two faults of that fix. A Kafka sink that had failed on a joined row was not paused, and resumed when the trial
corrected the row. An export `AFTER` a load got no runs while it was paused. Failed sinks are now paused too, and a held job queues its runs.
A job cannot contain `BACKUP TO`, so no restored job writes to the original's backups.

**Test.** `OnlineBackupTest.restoredJobsExportNothingUntilTheyAreResumed` and
`BackupTest.restoresAnOnlineBackupBesideItsOriginal`.

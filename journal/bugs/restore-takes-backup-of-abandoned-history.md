# A restore took the backup of an abandoned history

**Who found it.** An independent model-run test of backups at 5caccb41.

**How it showed.** A cluster was put back to a stopped copy, and wrote manifest 29 beside manifest 203. `--restore-from` took 203.

**Cause.** Manifests are ordered by log index, and `BACKUP TO` compared only the cluster id, which the copy keeps.

**Fix.** Each master incarnation counts its backups in the log under a random id, from cluster version 5. `BACKUP TO` refuses a
location whose latest manifest has a backup that the log lacks, or a higher index. Numbering the manifests differently was
rejected, because the two histories also share file names. The log keeps one small record per master incarnation that wrote a
backup.

**Test.** `OnlineBackupTest.refusesTheLocationOfAnAbandonedHistory`.

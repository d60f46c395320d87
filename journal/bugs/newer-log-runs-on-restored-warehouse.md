# A newer log runs on a restored warehouse (open)

**Who found it.** An independent model-run test of the fix for logs from before a restore.

**How it showed.** A restore replaced the warehouse and two of three masters' directories. The third master's log won, and a
table that was written after the backup failed for its missing metadata file. A restore of the warehouse alone does the same.

**Cause.** The restored logs are prefixes of the third, like those of masters that were down. The warehouse claims refuse only
a log that is older than they are.

**Fix.** None. Refusing a log that is ahead of the claims would also stop a cluster whose renewals have failed, or whose
leader's claim was deleted for a move. Repeating the restore with every directory repairs the cluster.

**Test.** `BackupTest.refusesAWarehouseThatWasRestoredWithoutTheLog`, an expected failure.

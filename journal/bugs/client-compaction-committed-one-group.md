# Spark's compaction with partial progress committed one group

**Who found it.** An independent model-run test of tables, by reading the code.

**How it showed.** `rewrite_data_files` with `partial-progress.enabled` rewrote one of three partitions and succeeded. Only Spark's log had "Cannot determine history".

**Cause.** The removal and the copy were two snapshots, of which a table without `snapshot_retention` kept only the second. Spark validates all ancestors since its start, and ignores a failed group.
Groups that were copied at the same time also failed each other with status 409, which used up Spark's retries.

**Fix.** A client's commit is one snapshot in every table with a history. A compaction conflicts only with a rollback or a removal of its own files.
A table whose retention is zero has no ancestors, so its later groups still fail in Spark.

**Test.** `ExternalCommitTest.compactionOfAPartitionCommitsInSteps`.

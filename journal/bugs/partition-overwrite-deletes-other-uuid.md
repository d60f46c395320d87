# Spark's dynamic overwrite of one UUID deleted another

**Who found it.** An independent model-run test of known risks at 5caccb41.

**How it showed.** Overwriting one tenant's partition removed the rows of a tenant whose hash shares 30 bits.

**Cause.** A partition by a `UUID` is stored as a bucket, which Spark replaces whole.

**Fix.** The commit is refused if the old and new files of such a partition have more than one value. The master reads that column
of those files, because they have no bounds of UUIDs.

**Test.** `ExternalCommitTest.overwritesAUuidPartitionOnlyIfItHasOneValue`.

# A client's overwrite discarded a concurrent insert

**Who found it.** An independent model-run test of clients, and a trace of Spark's requests during the work on [its replacement](client-replacement-discards-concurrent-insert.md).

**How it showed.** A row that SQL inserted during Spark's `INSERT OVERWRITE t SELECT * FROM t` was gone, and both statements succeeded. SQL's own overwrite fails there.

**Cause.** Spark selects the files to remove from the version at its commit, and repeats that after status 409.

**Fix.** The staging directory of the added files names the sequence number of the version that the client loaded. If the content has changed since, the commit may
neither remove a later file nor all files, nor write to a partition that has lost a file. Overwrites of different partitions still commit side by side. The request
lacks its filter, and one without a result has no added file. A second independent test showed both gaps, which the client's [reports of its scans](client-replacement-discards-concurrent-insert.md) now cover,
except for a query that moves the rows of a deleted partition into another one. The request for that equals a `MERGE` beside a change of another partition, which must commit. The catalog cannot tell whether the query read the table, so an overwrite that did not read it gets 409 too.

**Test.** `ExternalCommitTest.overwriteDiscardsNoChangeThatItsClientHasNotLoaded` and `overwriteWithoutPartitionsOrResultFailsAfterAChangeOfWhatItRead`. `compactionOfAPartitionCommitsInSteps` covers a client's compaction, which the first fix refused.

# A client's overwrite discarded a concurrent insert

**Who found it.** An independent model-run test of clients, and a trace of Spark's requests during the work on [its replacement](client-replacement-discards-concurrent-insert.md).

**How it showed.** A row that SQL inserted during Spark's `INSERT OVERWRITE t SELECT * FROM t` was gone, and both statements succeeded. SQL's own overwrite fails there.

**Cause.** Spark selects the files to remove from the version at its commit, and repeats that after status 409.

**Fix.** The staging directory of the added files names the sequence number of the version that the client loaded. If the content has changed since, the commit may
neither remove a later file nor all files, nor write to a partition that has lost a file. Overwrites of different partitions still commit side by side. The request
lacks its filter, and one without a result has no added file. A second independent test showed both gaps, which the client's [reports of its scans](client-replacement-discards-concurrent-insert.md) now cover.
The catalog cannot tell whether the query read the table, so an overwrite that did not read it gets 409 too.

A query could still move the rows of a deleted partition into another one, and the check refused `MERGE` and `UPDATE` beside the deletion of an unrelated file. Both had one cause: the catalog
did not tell an overwrite from a row-level statement, which Spark validates itself. The summary of a `MERGE` has its metrics, and `UPDATE` and `DELETE` report two scans that select `_file`.
These are now exempt. An overwrite by a filter fails if a partition has lost all files, unless its query read as many files and bytes as it removes.

A report has no file names, and its filter no literals. So a query that read the deleted partition still passed if its files had the number and size of the removed ones. Its requests equal
those of an overwrite that read its own partition, so no rule accepts only that one. Both now get 409: `FileTotals` searches the scanned version for a set of files with the reported totals that includes a deleted file.
Comparing only whole partitions was rejected, because a filter can select any files. Cost: an overwrite that reads its own rows must be repeated if such a set exists, or if the search exceeds 500,000 steps, as for many files.
That needs a concurrent deletion of a whole partition, or a row change in a table without partitions.
A partition that was deleted and then filled again does not count: a filter that selects it removes the new file, which is a conflict, and any other overwrite is ordered before the deletion.

**Test.** `ExternalCommitTest.overwriteDiscardsNoChangeThatItsClientHasNotLoaded` and `overwriteWithoutPartitionsOrResultFailsAfterAChangeOfWhatItRead`. `overwriteDoesNotMoveTheRowsOfADeletedPartition` and `rowChangeCommitsBesideTheDeletionOfAnotherFile` cover the later fix, and `overwriteDoesNotMoveADeletedPartitionOfTheSizeOfTheOverwrittenOne` and `FileTotalsTest` the last one. `compactionOfAPartitionCommitsInSteps` covers a client's compaction, which the first fix refused.

# A client's replacement discarded a concurrent insert

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** An acknowledged row was gone after Spark's `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`.

**Cause.** The request of a replacement has no requirement on the current snapshot, and the commit had no check of its own.

**Fix.** The location of the new manifest list names the version that the client loaded. The table must have the same content at
the request and at the commit. The snapshot's sequence number was rejected as evidence, because a rollback or a column change
keeps it. The catalog cannot tell whether the query read the table, so a replacement that did not read it gets 409 too.

That missed a read of a version that precedes the client's load for the replacement. A trace showed that Spark 4.1 refreshes its query after that load, unless its catalog cache is on,
which is the default. The commit does not name the version that was read, but Iceberg's library reports each scan to a catalog that offers the endpoint for metrics. `ClientReads` refuses the
commit if the scan was of the version that the session had before that load. Refusing every scan of an older snapshot was rejected, because that is how users restore a table.
The catalog gives each client a session header for this. Nothing is detected if the cached table never had a row, if the client sends no reports, or if its requests go to several masters.

**Test.** `ExternalCommitTest.replacementFailsAfterAConcurrentChange`, `replacementFailsWhileItsQueryReadsACachedVersion` and `replacementCanReadAnOlderSnapshotByItsId`.
`replacementFailsWhileItsQueryReadsACachedVersionWithoutASnapshot` is an expected failure.

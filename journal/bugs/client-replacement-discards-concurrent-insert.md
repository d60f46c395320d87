# A client's replacement discarded a concurrent insert

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** An acknowledged row was gone after Spark's `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`.

**Cause.** The request of a replacement has no requirement on the current snapshot, and the commit had no check of its own.

**Fix.** The location of the new manifest list names the version that the client loaded. The table must have the same content at
the request and at the commit. The snapshot's sequence number was rejected as evidence, because a rollback or a column change
keeps it. The catalog cannot tell whether the query read the table, so a replacement that did not read it gets 409 too. Nor can it
see a read that precedes the client's load for the replacement.

**Test.** `ExternalCommitTest.replacementFailsAfterAConcurrentChange`.

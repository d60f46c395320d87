# A client's replacement discarded a concurrent insert

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** An acknowledged row was gone after Spark's `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`.

**Cause.** The request of a replacement has no requirement on the current snapshot, and the commit had no check of its own.

**Fix.** The location of the new manifest list names the version that the client loaded. The table must have the same content at
the request and at the commit. The snapshot's sequence number was rejected as evidence, because a rollback or a column change
keeps it. The catalog cannot tell whether the query read the table, so a replacement that did not read it gets 409 too.

That missed a read of a version that precedes the client's load for the replacement. Spark 4.1 refreshes its query after that load, unless its catalog cache is on,
which is the default. The commit does not name the version that was read, so `ClientTableState` infers it from the requests of the client's session, which a header identifies.
A proxy recorded these requests of Spark 4.1.2 with Iceberg 1.12.0, once the catalog offered the endpoints for metrics and for a view's existence:

| Cache | Requests of `CREATE OR REPLACE TABLE t AS SELECT * FROM t` |
| --- | --- |
| Off | Load, `HEAD` of the table, `HEAD` of a view, load for the replacement, load, scan report, refresh, commit |
| On | A load if the table is not cached, `HEAD` of a view, load for the replacement, scan report, refresh, commit |

The `HEAD` of a view thus identifies the one load that the cache does not keep. The commit is refused if the scan was of the last other load, and that is outdated. A scan of any other snapshot is time travel.
An earlier fix counted loads instead, and took `VERSION AS OF` the previous snapshot for a cached read.

That fix also lost rows in three cases:

- No report exists for a version without a snapshot. If the cache holds such a version and it is outdated, the catalog now assumes the read. A query of other tables has the same requests, and gets 409 too.
  Showing an empty snapshot instead was rejected without a trial: it would be no ancestor of the first real one, which Spark's validation and incremental reads need.
- Each master knew only its own requests. `ClientReads` now sends each event to the other masters before it replies, which costs one round trip. A log entry per event would make every read a write.
- A restart loses the events. The staging directory of the replacement now records that the cache was outdated, and such a commit is refused if no master knows its session.

An independent model-run test of that fix found another load that the cache discards: that for a metadata table such as `t.snapshots`. The client first asks for a table of that name in the namespace `t`, which now marks the load.
The cached table can also be refreshed without a commit, as by a `MERGE` that fails Spark's validation, so the versions of the last eight refreshes count as cached too.

**Test.** `ExternalCommitTest.replacementFailsAfterAConcurrentChange`, and the tests of replacements in `CachedOverwriteTest`. Spark, through a proxy that alternated between three masters, lost the row in the first two cases before the fix and not after it.

# A client's append swapped columns after another client replaced the table

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** Spark stored `origin` as `destination` after a concurrent `CREATE OR REPLACE TABLE` of another Spark session
had reordered the columns.

**Cause.** The new table has the UUID that the replacing client expects, but new field ids. The appending client got 409, and
committed the same files again.

**Fix.** The directory in `write.data.path` names the table version that the client loaded, so each file tells for which table it
was written. A file of a replaced table gives 409. Keeping the client's field ids was rejected, because a column of the same name
can change its type. A replacement also gets a higher schema id, which fails a stale column change. Files from a load on a master
of an earlier release are not checked.

**Test.** `ExternalCommitTest.writesFailAfterAnotherClientHasReplacedTheirTable`.

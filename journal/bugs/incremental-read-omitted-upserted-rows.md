# Incremental reads omitted the rows of a PyIceberg upsert

**Who found it.** An independent model-run test of tables, by reading the code.

**How it showed.** After `upsert` or `overwrite` of PyIceberg, a read of the appends since an earlier snapshot lacked the new rows.

**Cause.** The client sends a deletion and appends in one request. The commit [merged them](incremental-read-omits-rows-after-two-writes.md) into one overwrite, which a reader of appends skips.

**Fix.** In a table that sets `snapshot_retention`, the files of the client's appends are copied by a second `INSERT`, whose snapshot stays separate. Both commit at once.
Another engine can read the first snapshot by its id, as in any other catalog; SQL cannot. A history that already has such an overwrite keeps it.

**Test.** `ExternalCommitTest.incrementalReadHasTheRowsThatAClientAppendsAfterItsDeletion`.

# Memory caches kept the rows of deleted files

**Who found it.** An independent model-run test of the engine at 5caccb41.

**How it showed.** A join's hash table stayed in a worker's memory after `DELETE` and `expire_snapshots`, and cached columns stayed after `DROP TABLE`.

**Cause.** The cache of hash tables was not told of deletions. The other memory caches compared whole paths, although a dropped table is announced by its directory, and ignored that a worker can miss deletions.

**Fix.** `DeletedFiles.coversPath` decides for all memory caches. Cost: a worker that may have missed deletions empties them.

**Test.** `AggregateReuseTest.deletionRemovesColumnsStatesAndHashTables`.

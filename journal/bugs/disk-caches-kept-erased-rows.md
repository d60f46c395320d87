# The workers' disk caches kept erased rows

**Who found it.** An independent model-run test of access control and erasure at 39e6f95.

**How it showed.** With an S3 warehouse, deleted and dropped rows stayed in a worker's `cache` directory, also after its
restart.

**Cause.** Only a lack of space evicted pages, and the cache knew a file only by a hash.

**Fix.** An extent's header has the file's location. The leader sends the locations that it deletes to the live workers,
which evict them and refuse late copies. A worker looks up every cached file at its start and daily, for the messages that it
has missed. Frequent polling alone was rejected for its cost in requests. Extents of earlier releases have no location and
are discarded, so the caches are cold after the upgrade.

**Test.** `CacheRecoveryTest.evictsDeletedFilesOnRunningAndRestartedWorkers` and
`ClusterCacheTest.evictsOnlyTheDeletedFiles`.

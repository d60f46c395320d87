# Planning failed on a missing file that the query did not read

**Who found it.** An independent model-run test of the engine and its caches at 5caccb41.

**How it showed.** After the file of an old day was deleted, a large aggregation of the latest day failed with 58P01, unless `bucketed_copies` was disabled.

**Cause.** The search for a bucketed copy lists the whole table, and its failure ended the statement.

**Fix.** If that listing fails, the statement is planned without a copy and requests none. Cost: each such statement repeats the listing.

**Test.** `FileLoadTest.missingFileOfAnotherPartitionDoesNotFailPlanning`.

# Retained plans filled a master's heap

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** After 136 queries with an array parameter of 100,000 codes, the next failed with 53200.

**Cause.** `RecentQueries` keeps plans to warm up new workers, and bounded only their number and their splits.

**Fix.** It also bounds their encoded size, and skips a plan that would evict many others. That costs one more encoding per successful query.

**Test.** `WorkerWarmerTest.recentQueriesAreBoundedInBytes`.

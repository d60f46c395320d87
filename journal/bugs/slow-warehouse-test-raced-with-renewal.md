# The slow warehouse test raced with a periodic renewal

**Who found it.** An independent model run of the whole suite at 5caccb41, beside other builds.

**How it showed.** `SlowWarehouseTest` found no generation file after a confirmed commit, at a latency of 6 s.

**Cause.** The test was wrong. A periodic renewal that starts just before the request stores the new generation in the master's claim file, which confirms the commit just as well.
The test accepted only the generation file that a requested renewal writes.

**Fix.** The test starts the renewals once the request is pending. Its assertion and latencies are unchanged.

**Test.** `SlowWarehouseTest.confirmsCommitsAtAnyRequestLatency`.

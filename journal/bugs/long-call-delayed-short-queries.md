# One long function call delayed short queries for seconds

**Who found it.** An independent model-run test of the scheduler's changes after 39e6f95. No release has the bug.

**How it showed.** After a long function call had ended, an older query kept every CPU thread of the worker, and new queries waited.

**Cause.** The oldest job earns a quarter of each quantum of its class as credit, or half for batch jobs. Only its debt had a bound, so a quantum of 60 s let it run ahead for 15 s.

**Fix.** The credit is at most 5 ms per thread.

**Test.** `RunQueueTest.longQuantumOfAnotherJobDoesNotLetTheOldestJobDelayNewQueries`.

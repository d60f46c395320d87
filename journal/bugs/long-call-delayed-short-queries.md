# One long function call delayed short queries for seconds

**Who found it.** An independent model-run test of the scheduler's changes after 39e6f95. No release has the bug.

**How it showed.** On a worker with one thread and two long queries, a short query took 2.5 s after a `LIKE` of 15 s had ended. It needs an older job that
waits for a thread at that moment: with one long query it did not show.

**Cause.** The oldest job earns a quarter of each quantum of its class as credit, or half for batch jobs. Only its debt had a bound, so a quantum of 60 s let it run ahead for 15 s.

**Fix.** The credit is at most 5 ms per thread. The slowest short query then took 0.13 s.

**Test.** `RunQueueTest.longQuantumOfAnotherJobDoesNotLetTheOldestJobDelayNewQueries`.

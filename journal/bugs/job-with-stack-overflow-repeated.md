# A job that overflowed the stack was repeated without end

**Who found it.** An independent model-run stress test at 39e6f95. A model-run review of the code found the same gap in `PeriodicTask`.

**How it showed.** A job with 700 chained `WITH` queries, which succeed in a session, stayed `queued` while the master logged one `StackOverflowError` after another.

**Cause.** A run had a virtual thread's small stack, and caught only `RuntimeException`. An `Error` likewise ended a periodic task for good.

**Fix.** Runs and periodic tasks have a session's 16 MB stack and catch errors, as the query scheduler now does. `QueryException.from` gives 54001
for a stack overflow. A run's stored error is cut to 2,000 characters, because a failure that exceeds a log entry could not be recorded either.

**Test.** `MasterLimitsTest.jobHasTheStackOfASession`; `PeriodicTaskTest`.

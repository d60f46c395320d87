# A view that was created during a short clock step kept the wrong now()

**Who found it.** An independent model-run test of open suspicions at 5caccb41.

**How it showed.** The master's clock was 30 days ahead for 7 s. A view of that time still reported tasks of the next weeks as overdue after a
restart.

**Cause.** A new job trusted its first reading of the clock.

**Fix.** A new job starts at the time of `ClusterClock`, which filters the master's steps from the start of the process, and is limited by the
workers' clocks.

**Test.** `CheckpointCoordinatorTest.newJobIgnoresMasterClockThatWorkersContradict` and `ClusterClockTest`.

# A master with a slow clock rewrote the history of a table

**Who found it.** An independent model-run test of clock steps, shortly after 5caccb41.

**How it showed.** After a `DELETE` on a master that was 2 minutes behind, `FOR TIMESTAMP AS OF` an earlier time lacked the deleted rows. At 4 days, the replaced
snapshot expired at once. The commit also moved all entries of Iceberg's snapshot log back to its own time.

**Cause.** Versions had the time of the committing master's wall clock.

**Fix.** `CommitClock` takes the median of that clock and the workers'. With an even number of clocks its own previous result decides, and without one the later clock.
`StagedTable` applies the offset to Iceberg's timestamps too, so the commits of streams and the queries of other engines have it. The confirmed time of schedules was rejected
as the source: it prefers the earlier clock, so it accepts a master that starts behind. If all clocks are behind from their start, nothing can correct the date, but
the retention counts from the later of a version's start and end.

An independent model-run test of the first fix found that one fast worker, which registered first, dated the versions for 5 minutes. A result is now kept only once most clocks have agreed.

Costs: after a true correction of most clocks backwards, versions are dated too late for 5 minutes.

A master also adopted the clock of its only worker if that had been ahead since the master's start, so `AS OF` an earlier `now()` lacked committed rows. Two clocks have no majority, so the stored dates now decide:
the master uses the worker's clock only while its own is before the latest version that it has loaded. If it is slow by less than that version's age, the dates are early, but in order and in agreement with `now()`.

**A wrong minority.** A master and its first worker can have the same wrong clock, as on one host. An independent model-run test showed that a commit before the other workers register keeps that date.
`CommitClock` now ignores the clocks that [lack a quorum](master-start-with-fast-clock-expired-history.md), so a date that is far ahead no longer lasts for 5 minutes after they register. No rule dates the earlier commit correctly:

| Option | Assessment |
| --- | --- |
| Use the leader's logged time | It is too early by the downtime, which no present clock knows. After a real downtime, it would misdate the commits of correct clocks |
| Wait for half of the workers | Stops all writes after a downtime if most workers stay down. With a timeout, or without any worker, the wrong date remains. Not built |

Instead, `ClockCorrections` logs the period and the correction when the time steps away from one that never had a majority of the present clocks, and `AS OF` between a version's two dates is 55000.
A step of all clocks logs nothing, because a suspended machine looks the same. Nor does a master that stops before the other workers register.

**Test.** `CommitClockTest` and `RetentionClockTest.datesVersionsByTheCorrectedClock`, which need the new classes and so could not run before the fix. The script that showed the bug on processes passes.

# `RESUME JOB` on a slow master ran a due time twice

**Who found it.** An independent model-run test of clock steps at 7144cd23.

**How it showed.** A master had started with a clock 10 minutes behind. `PAUSE JOB` and `RESUME JOB` on it ran a finished due time again, and nine from before the job's creation.

**Cause.** A pause discards the next due time, and `RESUME JOB` computed it from that master's confirmed time, which follows a correction only after 5 minutes.

**Fix.** A schedule starts after the last due time that has a run, and no earlier than the time that both the master's wall clock and the workers have reached.

A later independent test kept the master a day behind. `CREATE JOB` and `RESUME JOB` then started the schedule in the past, and its due times ran after the correction. The date of table versions, which most clocks decide,
now counts like the wall clock. Cost: if most clocks are ahead, a schedule starts at their time.

**Test.** `DurableJobTest.resumptionByASlowClockRepeatsNoDueTime` and `ScheduleClockTest.definesSchedulesByTheCorrectedClockOfAMasterThatStartedBehind` and `definesSchedulesByTheCommitTimeAsFarAsTheWorkersHaveReachedIt`.

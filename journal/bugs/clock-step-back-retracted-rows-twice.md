# A step back of the clock retracted rows twice

**Who found it.** A model-run review of the code, before any release had conditions on `now()`.

**How it showed.** After a lasting step back of the master's clock, the job restarted with an earlier `now()`. In a simulation of that restart, a view with
`HAVING max(ts) < now() - INTERVAL '1' HOUR` kept a group's old count after its next event. With `>`, a row that had left would be retracted again.

**Cause.** `KeyedTimeFilter` stores only the rows that its threshold has not passed, and a restore derives the threshold from the clock.
The job's clock goes back on purpose, so that [retention recovers from a wrong clock](clock-step-expires-windows.md).

**Fix.** The log has the highest `now()` of each output with such a condition. The view equals its query at that time until the clock
catches up. One value per job was rejected, because a new view would inherit a wrong clock. Following the clock back needs every row that has ever passed.

**Test.** `CheckpointCoordinatorTest.clockOfTimeFilterNeverGoesBack`.

# A downtime delayed now() of views permanently

**Who found it.** An independent model-run test of open suspicions at 5caccb41.

**How it showed.** After a stop of 70 s, an overdue task did not enter a view with `due_time < now()`.

**Cause.** The restored clock took the downtime for a step, which only a new Kafka record could confirm. A view of tables never gets one.

**Fix.** Heartbeats carry the workers' clocks, and `ClusterClock` gives the time that they and the master agree on. An output without `retention`
follows it. `RetentionClock` adds a downtime of up to a day, and treats a longer one as a step, because expiry deletes events. A job starts up to 500
ms later after a master's restart. If a master and most workers start with a future date, `now()` of a view adopts it: nothing distinguishes that from
a downtime.

**Test.** `CheckpointCoordinatorTest.retentionIncludesDowntime` and `onlyOutputWithoutRetentionAdoptsLongDowntimeAtOnce`.

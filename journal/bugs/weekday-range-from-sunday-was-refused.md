# A weekday range could not start with SUN

**Who found it.** An independent model-run test of schedules at 39e6f95.

**How it showed.** `'0 6 * * SUN-THU'` failed with 22023, "Invalid range! [7,4]".

**Cause.** The Unix parser of cron-utils reads `SUN` as 7.

**Fix.** `CronSchedule` passes 0 for a `SUN` that starts a range to another day. The first fix did so for every range, which made `SUN-SUN` and `SUN-7` due daily;
an independent model-run test of the fix found that.

**Test.** `DurableJobTest.weekdayRangeCanIncludeSunday`.

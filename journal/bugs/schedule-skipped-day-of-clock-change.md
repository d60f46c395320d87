# A nightly schedule had no run on the day when daylight saving time starts

**Who found it.** An independent model-run test of tables and jobs at 39e6f95.

**How it showed.** `SCHEDULE '0 2 * * *' TIME ZONE 'Europe/Berlin'` had 364 due times in a year, without an error.

**Cause.** cron-utils skips local times that do not exist. With the half-hour change of `Australia/Lord_Howe`, it also gave a
wrong day for 02:45, which exists.

**Fix.** `CronSchedule` asks the library only about fixed offsets, one period between two clock changes at a time. A skipped
local time has the offset before the change, as in a `TIMESTAMPTZ` literal. A first attempt only added the times of the gap
to the library's result, and failed for Lord Howe.

**Test.** `DurableJobTest.dailyScheduleIsDueOnceOnEveryDay` and `frequentSchedulesKeepTheirIntervalAcrossAClockChange`.

# A short step of the clock expired the history of every table

**Who found it.** An independent model-run test of operations, shortly after 5caccb41.

**How it showed.** The leader's clock was 4 days ahead for 12 s. Snapshots and replaced tables that were a minute old were expired, and their files deleted.

**Cause.** The periodic expiry and each commit counted the retention back from the wall clock.

**Fix.** They count from `TableStore.getRetentionTime`, which is at most a minute after the confirmed time of schedules. So do the expiries of the history, the audit log and staged files; only the periodic expiry of tables was run under a real step. A step back [has its own fix](slow-clock-rewrote-table-history.md). Cost: after a correction forward, files expire 5 minutes later.

**Test.** `RetentionClockTest`, which needs the new parameter and so could not run before the fix.

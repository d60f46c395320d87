# The largest job failed with 53100 although it fitted alone

**Who found it.** A model-run [dense benchmark](../dense-run.md#not-done), in which jobs exceeded their estimates.

**How it showed.** A `CREATE TABLE AS` failed within a moment beside a smaller job that held a third of the disk, and succeeded alone.
Of two underestimated durable joins that each fitted alone in 100 MB, one failed after 5 s. With the fix, they succeeded after 32 and 52 s.

**Cause.** To prevent a deadlock, only the smaller jobs waited for space. The largest failed even if the others were about to end.

**Fix.** The largest job waits too, while jobs that do not wait themselves hold at least a tenth as much. It may not fit alone and keeps the disk full, so it waits for at most 5 minutes.
If it still fails, a session's write releases its space and starts once more alone, as a query does.
A durable run or an open result cannot start again, so it deletes its shuffle output and pauses for 30 s. The waiting jobs then take that space, and it waits for them as the smaller one.

**Cost.** A job that does not fit alone now runs twice before it fails.

**Limits.** A query that has returned rows cannot compute an indeterminate shuffle again. It still fails if it is the larger of two jobs that block each other.

**Test.** `DiskAdmissionTest.writeWaitsForTheSpaceOfAJobWithoutAnEstimate`, `JobDiskUsageTest` and `QuerySchedulerTest.durableJobReleasesItsDiskSpaceOnceBeforeItFails`.

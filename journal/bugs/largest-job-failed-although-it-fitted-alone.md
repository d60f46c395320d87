# The largest job failed with 53100 although it fitted alone

**Who found it.** A model-run [dense benchmark](../dense-run.md#not-done), in which jobs exceeded their estimates.

**How it showed.** A `CREATE TABLE AS` failed within a moment beside a smaller job that held a third of the disk, and succeeded alone.

**Cause.** To prevent a deadlock, only the smaller jobs waited for space. The largest failed even if the others were about to end.

**Fix.** The largest job waits too, while jobs that do not wait themselves hold at least a tenth as much. It may not fit alone and keeps the disk full, so it waits for at most 5 minutes.
If it still fails, a session's write releases its space and starts once more alone, as a query does.

**Cost.** A write that does not fit alone now runs twice before it fails.

**Limits.** If two jobs block each other and the larger is a durable run or a query that has returned rows, that one still fails. A run's next attempt needs the job's retries.

**Test.** `DiskAdmissionTest.writeWaitsForTheSpaceOfAJobWithoutAnEstimate` and `JobDiskUsageTest`.

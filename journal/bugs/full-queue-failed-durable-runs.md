# A full queue failed the runs of durable jobs

**Who found it.** An independent model-run test of the core at 6882ecd.

**How it showed.** With the query queue full, an acknowledged job failed with 53000 and was not repeated, if its planning ran a query: `WITH RECURSIVE`, or a subquery in `LIMIT`.

**Cause.** The run's own admission request could not be refused, but those of its queries could.

**Fix.** `JobRegistry` refuses no query of a run.

**Test.** `FullQueueTest`.

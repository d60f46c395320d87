# A deeply nested view ended its stream's coordinator

**Who found it.** A model-run check of where else a job's stack overflow could occur.

**How it showed.** A materialized view with 700 chained `WITH` queries was accepted and shown as `running`, but its table got no row.
The master logged one `StackOverflowError`.

**Cause.** The coordinator, which encodes the plans, ran on a virtual thread's small stack and caught only `RuntimeException`.

**Fix.** It has a session's stack, at the cost of one platform thread per source. A stack overflow restarts its epoch like any other failure.

**Test.** `StreamSafeguardsTest.deeplyNestedViewRuns`; `CheckpointCoordinatorTest.restartsAfterAStackOverflow`.

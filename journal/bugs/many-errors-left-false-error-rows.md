# Many errors in one checkpoint left false error rows

**Who found it.** The model-run [test of change sources](../change-source-test.md), whose fix had this limit.

**How it showed.** Beyond 16 MB of a task's errors, or 1 MB in a full memory pool, the error table got rows that the same checkpoint retracted.

**Cause.** The pending errors were in a hash map, which was written out when it was full.

**Fix.** They pass through the spilling sort, by text and arrival, and their weights are summed at the barrier.

**Test.** `PendingRowErrorsTest.retractionCancelsErrorsThatExceedTheMemory`.

# A joined row that no event matches fails a view

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** A view had `JOIN hubs USING (hub_id) WHERE code::int > 0`. A row with the code `'x'` failed it with 22P02,
although no event had that key. It stayed failed after the row was deleted.

**Cause.** The optimizer moves the condition into the build side, which `JoinTables` runs without error isolation.
`CheckpointCoordinator` detaches an output at its first data error.

**Fix.** The log records the table versions of such a failure in the keyspace `stream_failed_joins`, and the coordinator resumes
the output once they have changed, at most every 30 s, because that restarts the job. A statement on an output of the same table
removes the record, since another sink may have taken over the events.

The output still stops, with the error, while the table has the row. Its query has no result then: the same `SELECT` fails too.
Keeping such conditions above the join was rejected, because it would load the unfiltered table into memory, and would not cover
join keys or aggregates. A [later fix](invalid-joined-row-stopped-output.md) does so only after a failure.

**Test.** `StreamIsolationTest.survivesInvalidJoinedRowThatNoEventMatches` and
`resumesSinkAfterItsJoinedRowIsCorrectedUnlessItHasASuccessor`.

# A joined row that no event matches fails a view

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** A view had `JOIN hubs USING (hub_id) WHERE code::int > 0`. A row with the code `'x'` failed it with 22P02,
although no event had that key. It stayed failed after the row was deleted.

**Cause.** The optimizer moves the condition into the build side, which `JoinTables` runs without error isolation.
`CheckpointCoordinator` detaches an output at its first data error.

**Fix.** None; the bug is open. The output keeps its offsets, so correct the row and run `RESUME JOB`. Keeping such conditions
above the join would load the unfiltered table into memory, and would not cover join keys or aggregates. A retry after each change
of the table needs a stored state between running and failed. Neither was implemented.

**Test.** The expected failure `StreamIsolationTest.survivesInvalidJoinedRowThatNoEventMatches`.

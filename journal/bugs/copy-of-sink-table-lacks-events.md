# A copy of a sink's table lacked the events before the commit

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** One transaction dropped a sink, copied its table, gave the copy the name and resumed the sink. The events of
a checkpoint before `COMMIT` were only in the old table.

**Cause.** A sink runs until the commit that stops it, and its final offsets are those of the commit. Nothing compared them with
the table version that the transaction had copied.

**Fix.** `CopiedTables` records the tables that a transaction scans before it writes another one. If the transaction also drops,
pauses, moves or resumes a sink of such a table, in any order, a change of that table is 40001. Starting the sink at the offsets
of the copy was rejected: it repeats events if the user keeps both tables. A transaction that only reads or renames the table
still commits. The cost is that a busy sink must be paused before its table is copied.

**Test.** `StreamHistoryTest.refusesCopyThatLacksEventsOfTheStoppedSink` and `movesRunningSinkToAnEmptyTable`.

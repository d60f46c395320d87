# Statement sequences bypassed the check for repeated events

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** A table got events twice after a replacement removed a filter, after `RESUME JOB` of a sink that had a
successor, with one filter on two sources, and after a rollback of `TRUNCATE`. The fix found a fifth way: narrow a sink's
filter, and create a sink for the rest.

**Cause.** Only `CREATE SINK` and a change of target were checked. Filters were compared with their column ids. An empty table
deleted the records of its dropped sinks, and a replaced query left none.

**Fix.** Replacements and `RESUME JOB` are checked too. `SinkFilters` compares a fingerprint without ids, casts or operand
order. A changed filter leaves a record. An empty table only suspends its records, until the table is next overwritten, replaced
or rolled back. Whether two different filters are disjoint is still not decided.

**Test.** In `StreamHistoryTest`: `refusesReplacementThatOverlapsAnotherSink`, `refusesToResumeSinkThatHasASuccessor`,
`comparesFiltersIndependentlyOfThePlan`, `remembersDroppedSinkAfterRollbackOfTruncate` and
`refusesSinkThatRepeatsTheEventsOfAReplacedQuery`.

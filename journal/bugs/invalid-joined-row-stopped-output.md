# An invalid joined row stopped an output

**Who found it.** An independent model-run test of the core at 39e6f95. The [first fix](joined-row-fails-view.md) only resumed the
output after a correction.

**How it showed.** With `JOIN hubs USING (hub_id) WHERE code::int > 0`, a row with the code `'x'` stopped the view, although no
event matched it.

**Cause.** The condition runs in the load of the joined table, which has no error isolation.

**Fix.** After a data error, a worker loads the tables again with the plan of `DeferredConditions`. The build side keeps the rows on
which a condition fails, and the join repeats the condition, so only a matching event gets an error row. Stored plans do not change,
and a valid table costs nothing more.

The output still stops if the failure is in a join key, a computed column, another role's view, or at or below an aggregation, outer
join or similar step of the joined query. Without a key, the matching events are unknown.

**Test.** `StreamIsolationTest.rejectsOnlyTheEventsThatMatchAnInvalidJoinedRow`.
`resumesSinkAfterItsJoinedRowIsCorrectedUnlessItHasASuccessor` now fails its sinks with a join key.
`survivesInvalidRowBelowAJoinedAggregation` is an expected failure.

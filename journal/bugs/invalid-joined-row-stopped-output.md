# An invalid joined row stopped an output

**Who found it.** An independent model-run test of the core at 39e6f95. The [first fix](joined-row-fails-view.md) only resumed the
output after a correction.

**How it showed.** With `JOIN hubs USING (hub_id) WHERE code::int > 0`, a row with the code `'x'` stopped the view, although no
event matched it.

**Cause.** The condition runs in the load of the joined table, which has no error isolation.

**Fix.** After a data error, a worker loads the tables again with the plan of `DeferredConditions`. The build side keeps the rows on
which a condition fails, and the join repeats the condition, so only a matching event gets an error row. Stored plans do not change,
and a valid table costs nothing more.

A repeated condition cannot pass an aggregation. `DeferredErrors` has since replaced it: the row carries the error's message in a column, through projections,
aggregations and joins. The output still stops if the failed value decides which events match, because rejecting all events would be worse. It also stops in another
role's view, if an aggregate itself fails, and below a limit or a window function that the join key does not partition, where the row affects every event.
A union passes the error column on, and a window function gives it to the row's whole partition.

**Test.** `StreamIsolationTest.rejectsOnlyTheEventsThatMatchAnInvalidJoinedRow`.
`resumesSinkAfterItsJoinedRowIsCorrectedUnlessItHasASuccessor` now fails its sinks with a join key.
`rejectsOnlyTheEventsThatMatchAFailedValueOrGroup` covers the error column. `survivesInvalidRowBelowAJoinedLimit` is an expected failure.

**Mistake.** The first version removed `is_true_or_error`, which stored plans of `20858241` call. `UpgradedStreamTest` found that, and the function remains.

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
aggregations, unions, grouping sets and joins. A window function gives it to the row's partition. A condition beside the join's keys accepts a failed row, so the events of its key fail.
An aggregate that fails itself, such as a sum that overflows, runs in `CatchingAccumulator`, and fails its group.

Some rows cannot be attributed to events: the join key itself fails, or the row is below a limit or a window function that other keys share. These options were compared by reasoning:

| Option | Problem |
| --- | --- |
| Stop until the row is corrected, as before | One row stops all events |
| Reject every event, or every unmatched one | Valid events end in the error table |
| **Compute without the row, and record its message in the error table** | Events that precede the correction see the table without the row |

The last is how a view treats a failing row of a revised table. Below an ordered limit or a window function the row also reaches the join, so its own events are not discarded silently.
Separate queries find the messages, because an expression has no side effects. Each restart of the job records them again.

The output still stops where the omission would discard or change every event, and stopping loses nothing: in a subquery of one row, and if no valid row remains. It also stops
for an invalid argument of a percentile, `ntile` or `nth_value`. `SinkLifecycleTest.invalidLookedUpRowDoesNotStopASink` has these three cases, and is expected to fail.
Another role's view was listed as a fourth, but a stream does not redact a view's errors, so it does not stop there (`invalidRowOfAnotherRolesViewDoesNotStopASink`).

**Test.** `StreamIsolationTest.rejectsOnlyTheEventsThatMatchAnInvalidJoinedRow`.
`resumesSinkAfterItsJoinedRowIsCorrectedUnlessItHasASuccessor` now fails its sinks with a join key.
`rejectsOnlyTheEventsThatMatchAFailedValueOrGroup` covers the error column. `continuesWithoutAJoinedRowThatAffectsOtherEvents` and `survivesInvalidRowBelowAJoinedLimit` cover the omission.

**Mistakes.** The rule for one row first skipped the expressions above a subquery that events join by a key, which stopped views that had run before. An independent model-run test found that.
The first version removed `is_true_or_error`, which stored plans of `20858241` call. `UpgradedStreamTest` found that, and the function remains.

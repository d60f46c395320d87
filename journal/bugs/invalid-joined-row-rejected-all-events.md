# An invalid joined row rejected all events of a range join

**Who found it.** An independent model-run test of the deferred conditions of joined tables.

**How it showed.** With `JOIN zones ON v BETWEEN id AND id + 1 WHERE code::int > 0` and one invalid `code`, every event became an error
row, also those that did not match that row. Before conditions were deferred, the output stopped and kept its events.

**Cause.** `DeferredConditions` put the failing condition before the join's own filter, so only equality keys limited its rows.

**Fix.** The join's filter comes first. Its conjuncts that can fail ignore errors there, and are repeated at the end.

**Test.** `StreamIsolationTest.rejectsOnlyTheEventsThatMatchAnInvalidJoinedRow`.

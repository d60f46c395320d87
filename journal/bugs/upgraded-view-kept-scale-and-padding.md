# An upgraded view kept another padding or scale than its query

**Who found it.** A model-run upgrade of 12 views from a running 20858241.

**How it showed.** Two views kept running with `0.00` for `0` and `'ab'` for `'ab  '`, also for new events.

**Cause.** The upgrade followed a padding or scale only into text. The column of a view's table has the earlier type, which has one scale or no length, so a new plan did not help either.

**Fix.** `OutdatedColumns` stops a view if its query now has a varying length where the column has none, or a varying scale from a conditional where the column has one scale. The stored rows have lost both, so they cannot be corrected.
Of 22 such views of 20858241, it stops exactly the 8 that differed. It stops none of the same views of 5caccb41.

**Test.** `ReplannedStreamTest.stopsViewsWithEarlierTextUntilTheyAreReplaced`. Its view `rounded`, with `round` and `to_char` over a conditional, must continue.

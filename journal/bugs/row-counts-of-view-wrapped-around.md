# The row counts of a view wrapped around after joins on a hot key

**Who found it.** An independent model-run stress test at 5caccb41.

**How it showed.** Four tables with 60,000 rows of one key were joined and counted. The group was missing without an error, and a global count was negative.

**Cause.** Joins multiplied and added the multiplicities of rows without a check.

**Fix.** An overflow fails the output with 54000. An error row for the group is not possible, because the join does not know the groups.

**Test.** `LargeKeyTest.failsIfARowCountOverflows`.

## A value times its copies

A sum over revised rows multiplies each value by its row's weight. If that overflowed, the row went to the error table, its group kept a partial sum, and a retraction in smaller parts was subtracted.
A row that fails only because of its weight now fails the view with 54000. `TableViewTest.failsInsteadOfOmittingARowWhoseCopiesOverflowASum` tests it.

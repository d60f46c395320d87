# A deeply nested view failed the column changes of its table

**Who found it.** A model-run reproduction of a report that such a view overflows the stack of an upgraded master.

**How it showed.** 39e6f95 stored a view with 30,000 `EXISTS` conditions. At f0d47fe the master logged the overflow and started, and a query of the view failed with 54001. But so did
`ALTER TABLE ... DROP COLUMN` of a column that the view does not use.

**Cause.** `BoundView.describePlan` lists the columns of a plan outside `SqlPlanner`, which converts an overflow. Its callers take only a `QueryException` for an invalid view.

**Fix.** `Optimizer.listReadColumns` converts it too. Such a view is still planned at every start if its text has the word "of", which takes a few seconds.

**Test.** `ViewBindingTest.viewThatOverflowsTheStackDoesNotFailColumnChanges`.

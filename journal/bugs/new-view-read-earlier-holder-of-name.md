# A new view read the view that had the name before its transaction

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41.

**How it showed.** After `SWAP` and `CREATE MATERIALIZED VIEW` in one transaction, the new view ran on the replaced view.

**Cause.** `OutputCreator` looked up the names of the plan's scans again, in the committed snapshot first.

**Fix.** It uses the relations that the planner resolved. The second lookup is deleted. No cost.

**Test.** `OutputBindingTest.viewReadsTheViewThatHasTheNameInItsTransaction`.

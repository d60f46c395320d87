# The optimizer decided whether a table is looked up or revises a view

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** After `NOT EXISTS` or a condition on `now()`, a joined table was never revised, so a view kept a deleted customer. In other join orders, a lookup was revised.

**Cause.** The decision was made on the optimized plan, in which joins had moved and unused aggregates were gone.

**Fix.** `TableReads` decides on the plan as written. A fence, which is a filter with a volatile call, keeps the optimizer from moving a lookup past a revising join or into a subquery's domain. Fences restrict the join order, and a table that now revises is kept in state.

**Test.** `TableReadsTest`, and the subqueries in `IncrementalViewTest` and `RandomViewTest`.

# Tied rows changed after a worker was lost

**Who found it.** An independent model-run test of query results at 39e6f95.

**How it showed.** A join of three tables with `ORDER BY day LIMIT 3`, or `DISTINCT ON (day)`, returned other rows on 3
workers than on 4.

**Cause.** A sort breaks ties in the order of its input columns. Column pruning removed the projection that restores that
order after the joins are reordered, and the join order depends on the number of workers.

**Fix.** Pruning keeps the column order of the input of every sort, top-N and window. Some queries with ties return other,
equally valid rows than before.

**Test.** `PlanIndependenceTest.tiedRowsAreEqualUnderEveryPlan`.

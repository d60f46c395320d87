# Tied rows depended on the rewrites of the optimizer

**Who found it.** An independent model-run test of query results at 39e6f95.

**How it showed.** `disabled_rewrites` changed a self-join of `row_number()`, the first rows of an aggregation with two
percentiles, and a percentile of `-0` and `0`.

**Cause.** A shared window broke ties also by columns that nothing read. The percentile rewrite reordered columns, as [joins
did](tied-rows-changed-after-worker-loss.md). A sort ordered `-0` and `0` by the other columns first, and ignored `DESC` for
them.

**Fix.** A window whose result depends on ties is not shared; its input still is. A sort orders equal values of a key by
their bits, in the direction of the key, before it uses other columns. Cost: such a window is computed once per use.

**Test.** `PlanIndependenceTest.tiedRowsAreEqualUnderEveryPlan`.

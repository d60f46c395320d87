# An erasure duplicated the rows that depend on a count of 0

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** After `DELETE FROM claims`, `expire_snapshots` and an insert, a view of two scalar counts had both `(0, 3)` and `(1, 3)`.

**Cause.** A rewrite omits the groups whose sums are all 0. It also omitted the only group of an aggregation without keys, whose result row was then never retracted.

**Fix.** `StateStore` keeps that group.

**Test.** `IncrementalViewTest.erasureKeepsTheRowOfAnEmptyAggregation`.

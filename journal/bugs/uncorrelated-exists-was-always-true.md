# An uncorrelated EXISTS in an expression was always true in a view

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** `SELECT hub_id, EXISTS (SELECT FROM closures WHERE is_active) FROM hubs` was true without an active closure.

**Cause.** `MarkJoins` grouped the subquery by its join keys. Without keys, that aggregation has a row for an empty input.

**Fix.** The aggregation without keys counts its rows, and needs a positive count.

**Test.** `IncrementalViewTest.unusualPlansEqualTheirBatchQueries`.

# `count(DISTINCT)` over a table failed its view at 27 MB

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** A count of 1,500,000 distinct codes failed with 54000, whereas `count(*)` over `SELECT DISTINCT` worked.

**Cause.** Over revised rows, a call with `DISTINCT` cannot subtract, so each change loaded all rows of its group.

**Fix.** The stream planner uses the optimizer's `DistinctAggregateRewriter`, whose two aggregations subtract. That adds a stage, and three beside
calls without `DISTINCT`. Existing views keep their plan. Arguments with several forms of one value, such as floats, and groups by a time under
`allowed_lateness` still need the whole group.

**Test.** `RevisedDistinctTest`.

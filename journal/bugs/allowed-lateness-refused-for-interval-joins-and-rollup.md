# allowed_lateness was refused for two interval joins, and for ROLLUP

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** A chain of two inner interval joins on one key, and `GROUP BY window_start, ROLLUP (k)`, were 0A000.

**Cause.** The optimizer joined the two inputs between which no condition bounds the time. Grouping sets give their keys new columns, which had no delay.

**Fix.** With `allowed_lateness`, an inner join on times keeps its written position. A key that is in every grouping set keeps its delay.

**Test.** `BoundedOutputTest.expiresStateThatNoTimelyEventNeeds` and `appendsTheFinalRowsOfGroupingSetsThatAllHaveTheWindow`.

# A repeated WITH query scanned all days

**Who found it.** An independent model-run comparison of the SQL fixes with PostgreSQL 15, f0d47fe and 39e6f95.

**How it showed.** With `date_trunc('day', ts) AS d` over a join in a `WITH` query that has two references, `d = '2020-01-02'` did not reach
the scan. On 2 million rows and a shared machine, three runs took 0.32 to 1.37 s, against 0.04 to 0.05 s at 39e6f95.

**Cause.** The barrier was above the projection. `date_trunc` can fail, so the condition stopped there, before it could become a range of `ts`.

**Fix.** The barriers are below the projections, aggregations, windows, sorts and unions at the top of the query. The range reaches the scan,
and the runs took 0.08 to 0.21 s. A `HAVING`, filter or join above the computed column still stops it; `NOT MATERIALIZED` removes the barrier.

**Test.** `OptimizerTest.pushesTruncatedTimeRangeIntoRepeatedWithQuery`.

# `approx_percentile` returned a value outside its data

**Symptom.** The median of one day's epoch seconds was 27 days earlier. For 1,000,001 to 1,001,000, every percentile was 999,424.

**Cause.** The sketch kept 9 significant bits of each value, which bounds the value's relative error but not the rank's.

**Options.** Partial aggregates merge in any order, and a retry must give the same result.

| Option | Why not |
| --- | --- |
| KLL, t-digest, Greenwald-Khanna | They bound the rank, but depend on the order of merges |
| A sample by the hash of the value | Independent of order, but it can miss a value that half of the rows have, and rows have no identity to hash |
| Exact counts of all values, also in streams | A view's state would grow with its events |
| A histogram whose resolution follows the number of occupied cells | Independent of order and bounded. But a tight cluster beside 4,096 widely spread values shares one cell |

These are arguments; none but the last was built.

**Fix.** A query computes `percentile_disc`, which spills and [selects large percentiles](../density-targets.md) without a sort. Streams, windows and `DISTINCT` use the histogram,
`ValueHistogram`. An earlier state has the same type, and is recognized by its first word: its cells become values, so a view retracts exactly the result that it had emitted.

**Time.** 5,000,000 doubles take 0.27 to 0.63 s, with 1 or 2,000 groups (single runs, 2 workers of 2 cores, at a load of 66). The earlier sketch was not timed.

**Tests.** `extensions.slt`, `AggregateFunctionTest.approximatePercentileBoundsTheRankErrorInAnyOrder`, `ValueHistogramTest`.

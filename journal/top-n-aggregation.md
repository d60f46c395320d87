# Top-N over millions of groups

## Problem

Freight q16 returns the 100 customer and route pairs with the most delayed events. At scale 5 it aggregated 47 million
rows and shuffled 16 million partial groups, in 4.5 CPU seconds. With q15 it set the analysts' p95. The best hash table
that we [prototyped](dense-keys.md) would have saved a third of the partial step.

## Options

1. **One scan, keeping a heavy-hitter candidate per hash bucket.** The candidates depend on the order of the rows, so a rerun
   could choose others, and identifying a key by its hash is not exact. Not built.
2. **A threshold from a sample.** A count in a 1% sample is a valid lower bound, but 100 times too low. Not built.
3. **Bounds per bucket, then exact groups for the largest buckets, then for any bucket that can still reach the top.**
   Chosen. Every stage is an existing operator and is determinate, so retries and spilling need nothing new.

A bucket's total bounds its groups only if no value is negative, so the first scan sums `greatest(value, 0)`. A sum over only
NULLs precedes every other in descending order, so a bucket with a NULL value is always a candidate. Floating-point sums are
excluded, because their rounding would make the bound inexact.

## Result

Scale 10, 2 workers of 4 pinned cores on a shared 32-vCPU AMD EPYC virtual machine (load average about 50). The range of three
alternating rounds; the answers were identical.

| Query | CPU seconds: off | on | Latency: off | on |
| --- | --- | --- | --- | --- |
| q16 | 11.3-11.6 | 1.7-2.3 | 1.62-1.76 | 0.32-0.47 |
| q16 without the column cache | 13.8-15.0 | 3.5-3.9 | 2.07-2.31 | 0.66-0.79 |
| A count over 4 million groups without a heavy hitter | 12.6-13.2 | 14.9-15.8 | 1.75-2.05 | 2.39-2.42 |

q16 now takes 18 ns per row for two scans, hashes and array lookups. At scale 5 its seeds were 300 buckets with 7% of the
rows, and the third scan read nothing.

Keys without heavy hitters lose about a quarter. The statistics do not tell the two cases apart, and a ranking is rarely asked
of uniform data, so the rewrite is on. `SET disabled_rewrites = 'top_n_aggregation'` turns it off.

## Not done

The input must be one table with filters and projections. `HAVING`, joins below the aggregation, and ordering by `max` would
work with the same bounds.

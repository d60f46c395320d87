# Sort, top-N and window functions

## Problem

A retried task must return the same rows, but exchanges deliver rows in any order. `LIMIT`, `row_number()` and `lag()` depend on
the order of ties. A sort must also work within a bounded time per call and spill.

## Ties

Marking every stage with a possible tie as indeterminate would make its readers wait for replication. Instead the order is made
total: after the keys come all other columns, and then the bit patterns of values that are equal but print differently (-0.0 and
0.0, one day and 24 hours). The extra columns are read only for rows that are tied.

## Sorting

A run of up to 131,072 rows is sorted one 64-bit key word at a time. The word, less the minimum of its range, is packed with the
row index into a `long`, and `Arrays.sort` sorts those with SIMD instructions. Only tied ranges go on to the next word. A single
normalized byte key per row was rejected without a measurement: with all columns as tie-breakers it would copy the whole row.

The first version kept each run as its unsorted rows and a permutation. The merge then missed the cache on every value: 402 ns per row
for 2 million rows, against 63 ns for one run. Runs are now copied in order while they are still in the cache.

| Four columns, two `bigint` keys; ns per row | 65,536 rows | 2,097,152 rows |
| --- | --- | --- |
| Sort | 65 | 202 |
| Top 100 | 9 | 5 |
| `lag` over small partitions, sort included | 140 | 218 |
| Running `sum` over one partition, sort included | 216 | 275 |

One core of a 32-core AMD EPYC with AVX-512, JDK 25, median of 7 runs. The load average was 74 for the first version and 76 for
the table, so the comparison between them is rough.

### Merging in rounds

A profile of large sorts and windows showed the merge's heap on top: every tie of the first word went through virtual calls
for each column. The merge now takes from each run the rows up to a common bound, about 16,000 in all, and sorts them like a
run. A pass packs further keys into the word while they fit, and a window whose calls ignore the order of peers no longer
breaks ties. The three changes were measured together, with a vectorized bound test in top-N.

| Freight scale 5, seconds, median of 3 | Before | After | DuckDB, best of 3 |
| --- | ---: | ---: | ---: |
| Sort 11 million rows by two numbers | 2.67 | 0.85 | 0.68 |
| Sort 6.5 million strings | 5.48 | 1.67 | 4.12 |
| `sum` over 2,000 partitions without an order | 1.06 | 0.29 | 0.19 |
| `row_number` over partitions of 8 rows | 0.54 | 0.24 | 0.43 |
| Running `sum` | 1.21 | 0.63 | 1.35 |
| `sum` over 21 rows | 0.85 | 0.52 | 0.55 |
| Top 10 of 50 million rows | 0.15 | 0.06 | 0.08 |

Eight pinned cores of a shared 32-vCPU AMD EPYC virtual machine. The columns were not alternated, and the load average was about
270 for the second.

## Window frames

Sliding a frame by subtracting the rows that leave it does not work for `min`, and changes the bits of a floating-point sum. Frames
use the accumulators of `GROUP BY` instead, with one group per distinct frame. Short frames add their rows. Long frames merge the
states of a segment tree with a fan-out of 4. One algorithm thus covers every frame and `EXCLUDE` clause, at the price of a
logarithmic factor for a running sum.

A partition that exceeds memory is spilled and read again. The first pass counts its rows and keeps one aggregate state per 1,024
rows. The second holds only the rows between the frames' bounded ends, and merges the states for the unbounded ends. `nth_value`,
`IGNORE NULLS` and unmergeable aggregates over an unbounded frame still need their whole frame in memory. On a worker with a 512 MB
heap, `row_number`, `lag`, a running `sum` and a total `count` over one partition of 12 million rows wrote 1.9 GB of spill.

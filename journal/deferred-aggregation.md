# Partitioning the input of a large partial aggregation

## Problem

`GROUP BY visitor_id` over 8 million rows and 1.9 million groups took 125 ns per row, against DuckDB's 75. The partial step spent 82 ns to remove 37% of the rows.
Most of its rows added a group to a table far beyond the CPU cache.

| `GroupTable` with skewed 64-bit keys, ns per row, one thread of a busy machine | New table | Reused table |
| --- | ---: | ---: |
| 20,000 rows | 26 | 10 |
| 160,000 rows | 31 | 16 |
| 2 million rows | 56 to 66 | 40 to 45 |

So the limit is about 10 ns for a table in the cache, plus 9 to partition a row.

## Options

| Option | Result |
| --- | --- |
| Batches of 256 or 1,024 rows, on the guess that two passes miss the TLB twice | 55 to 60 against 56 ns: no gain |
| Insertion without branches: two masked probe steps and a masked store | **Slower:** 18.5 against 10.4 ns, and 49 to 54 against 43 to 45. Probably each address then waits for a load |
| Bypass sooner, or flush a small table often | Not built. It shuffles up to 5 times the rows, and a byte through TCP costs about 21 ns on separate machines |
| Each driver partitions its rows, and aggregates them at its end | The query's CPU time fell by 28%. The drivers' groups were then partitioned and merged again |
| **The drivers of a task aggregate each partition once, together** | The partial step and the merge fell from 77 to 34 to 38 ns per row, and their output from 0.62 to 0.39 of the rows |

The last figures are from two drivers of 2 million rows on one thread, two alternating runs. On a heavily loaded cluster of 4 cores, `weblog` 09, 10 and 14 took 0.68, 0.72 and 0.76 of their earlier CPU time.

A table defers from 65,536 groups, if fewer than 55% of its recent rows repeated a key. If the deferred rows reach the working set before the input ends, the driver aggregates them alone.
When the first partition shows that all groups fit a table, they stay there, because hits in a large table cost no more than partitioning and emit nothing. Streams never defer.

**A mistake:** the first version judged the reduction by the first partition's own rows. Frequent keys put most rows into other partitions, so it bypassed, and emitted 0.89 of the rows instead of 0.55.
It now uses the mean row count of all partitions.

## Text keys

| ns per row, keys of about 45 bytes, two drivers | Before | Deferred | Now |
| --- | ---: | ---: | ---: |
| 280,000 rows each, from dictionaries | 187; later 128 to 167 | 179 | 129 to 143 |
| 280,000 rows each, flat | 154 | 131 | Not measured |
| 1.5 million rows each, flat | 123; later 96 to 129 | 144 | 98 to 105 |

The "later" runs belong to the last column, and had a pre-touched heap. Deferral copies each key twice, and lost 15% on the large input, so **text keys are not deferred**.

A hash of 32 bytes per step for tables, comparisons without a branch up to 32 bytes, and drains that borrow their strings together gave **no measurable gain**. We had expected
20%, from counting six hashes and ten copies per key. Hashing has 10% of the samples. Cache misses on the slot, the offsets and the bytes have about half.
A table with the prefix or the whole key in its row would remove two of those misses; it was not built.

The new hash never leaves a process. Shuffles, key groups and sketches keep the stored one.

# Dense integer keys

## Problem

At freight scale 5, q15 took 8.2 CPU seconds and q16 4.5. A CPU profile put 53% to 76% of that in aggregation, mostly in
the hash index and the updates of the states. The keys of q14 and q15, and of most TPC-H joins, are sequential ids. Their
range was too wide for one array per task, and hash partitioning then left each task an eighth of the values.

All figures come from 2 workers of 4 pinned cores on a 32-vCPU AMD EPYC (family 26) virtual machine, which other builds
and clusters were using (load average 25 to 280). Differences under 15% are noise.

## Roofline

| One core, ns per row, median of 15 | |
| --- | ---: |
| Gather from the L2 cache | 0.6 |
| Add to a sum in the L2 cache | 1.0 |
| Select rows by sign: scalar; SIMD `compress` | 0.8; 0.1 |
| Random load from 32 MB, with all misses overlapped: scalar; SIMD gather | 11.2; 11.6 |

An operator's floor is thus about 10 ns for each cache line that a row misses, and no instruction selection changes that.

| Step | Misses per row | Floor | Measured at scale 10 |
| --- | --- | ---: | ---: |
| q15, sum by shipment: the index and the state | 2 | 22 | 22 to 25 |
| q14, join: one index write, one index read, two build columns | 4 | 45 | 65 to 95 |

The join's figure includes copying the build side. Outside the operators, writing, replicating and fetching the shuffle
takes about a quarter of q15's CPU time, most of it for 35 bytes per row of `route_plans`.

## What did not help

A prototype of q16's partial step, with 2.8 million rows, 31% distinct keys and three sums:

| Design | ns per row, median of 9 |
| --- | ---: |
| The existing table | 44 |
| Insertion in rounds without branches | 47 |
| The same with separate passes that prefetch slots and states | 48 |
| Batches of 512 rows | 44 |
| 32, 64 or 128 radix partitions with tables in the L2 cache | 28 to 36, of which 12 to 14 scatter the rows |

Radix partitioning would save a third at best, for a copy of the input in memory. We did not build it, because
[not aggregating most groups](top-n-aggregation.md) saves far more.

- **Smaller tasks**, so that a join's table is a quarter of the size: no difference in three alternating rounds at scale 10
  (q14 2.4 to 3.0 CPU seconds against 2.5 to 2.8; q15 6.3 to 8.2 against 7.4 to 8.2).
- **128 partitions and tasks** instead of 32 and 8, so that a table fits the L2 cache: q14 rose from 1.3 to 2.0 CPU seconds
  at scale 5.
- **Inserting into an array in four passes** without a dependency between rows: 7.3 ns per row on sorted keys, against 6.1
  for one loop without branches and 7.8 with them.

## Pages

`PagedIndex` hashes only the key's upper bits, in a table that is 256 times smaller, and indexes an array with the page's id
and the lower 8 bits. It has no range, so growing keys cause no rebuild. A table tries it whenever its group count has
doubled, and leaves it when it has more than 32 entries per group. A join tests its keys in a pass before it builds.

With this change alone, the partial step of q15 fell from about 2.9 to 1.5 CPU seconds, and TPC-H q18 at scale factor 5 from
1.9-2.6 to 1.6. These runs, and those of the smaller changes below, were not alternated.

A shuffle by such a key hashes the page, so that the pages stay full. Keys below 65,536 are still hashed singly, because the
first ids are often the busiest, and the optimizer requires at most 16 rows per value. Five alternating runs at scale 10,
CPU seconds of the join's stage:

| | By key | By page |
| --- | --- | --- |
| q14 | 1.18-1.38 | 1.04-1.19 |
| q15 | 1.77-2.07 | 1.61-1.86 |

We expected far more: the array is a fifth of the hash index, but still misses the cache. The gain in the whole query is
about 4%, within its noise. `SET disabled_rewrites = 'page_partitioning'` selects the other design, for keys whose hot values
are adjacent.

## Smaller changes

- With at most 8 groups, counts and sums take one masked SIMD pass per group, because consecutive updates of one group wait
  for each other's stores. TPC-H q01 fell from 1.2 to 0.9 CPU seconds.
- Interned string keys are no longer copied per group, and leave the aggregation as a dictionary. We measured no gain
  outside the noise on q10 and q13 from this change alone.

## All changes together

`bench sql` with seed 2 and data seed 2, which development did not use. "Before" is commit `913ddd6`, so the difference includes
the optimizer's key ranges and the other changes since. Milliseconds: the median and range of three alternating rounds, on the
same 8 cores at a load average of 45 to 95. Every answer equals DuckDB's.

| | Before | After | DuckDB |
| --- | --- | --- | --- |
| q14 | 348 (341-413) | 391 (369-393) | 893 (867-994) |
| q15 | 1,347 (1,204-1,399) | 767 (648-863) | 1,779 (1,611-1,887) |
| q16 | 905 (772-995) | 447 (351-504) | 1,872 (1,593-1,889) |
| 16 freight templates, scale 5 | 3,538 (3,221-3,700) | 2,420 (2,109-2,910) | 5,753 (5,702-5,758) |
| TPC-H, scale factor 5 | 2,976 (2,867-3,124) | 2,205 (2,006-2,428) | 7,059 (6,862-7,282) |

q14 did not gain. An earlier run, in which DuckDB had a higher scheduler priority than the clusters by mistake, gave totals of
1.09 and 0.49 times DuckDB's, and 1.88 and 0.56 for the old commit.

## Not done

One task still builds a broadcast table while the others wait, unless it is [cached](partition-cache.md). High-cardinality string keys miss the cache up to five times
per row (slot, start, length, bytes, state).

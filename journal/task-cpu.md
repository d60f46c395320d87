# CPU time inside tasks

## Problem

In [the dense run](dense-run.md), q14 took 17 CPU-seconds of tasks, q15 40, q16 7 to 10, medium queries 1 to 7.5 and the nightly join 47.
[Bucketed copies](derived-data.md) remove the large shuffles, which leaves the operators.

Unless stated otherwise, figures are from 4 workers of one core and 3 GB at freight scale 68, on a shared 32-vCPU AMD EPYC virtual machine (load average 15 to 100), without
reuse of aggregates. They are means of two to four executions with different parameters, after a warm-up. **Unless a table says so, old and new were not
alternated,** and equal work varied by 20%. Every answer was compared with the old code's.

## Roofline

| One core, ns per value | |
| --- | ---: |
| A loop that the JIT vectorizes: widen; range check; hash | 0.06; 0.12; 0.15 |
| Gather from the L2 cache by `int`; by `long`; with the range check in the same loop; SIMD gather | 0.35; 0.54; 0.82; 0.52 |
| Test a bitmap by `int`; by `long` | 0.40; 0.65 |
| Unpack 20-bit values from memory: all; a ninth of them | 0.34-0.47; 0.43-0.50 per row |
| Update a state beyond the L2 cache | 8 |

So a core reads about 7 GB/s, a selective read costs as much as a full one, and several vectorized passes beat one fused scalar loop.
The 32 cores share an L3 cache of 32 MB, so only the L2 cache of 1 MB counts.

## Changes

Seconds of task CPU time, in the order of the changes.

| Change | Reason | Its own gain |
| --- | --- | --- |
| `DISTINCT` packs keys into words, appends them to 64 partitions and deduplicates each in the cache (`PACKED_DISTINCT`) | The final step of q10 took 85 ns per row for ids, stored keys and flattened strings | q10: 3.9 to 2.3; its largest instance 7.1 to 4.4 |
| Deduplication in rounds without branches or an empty table | Collisions were mispredicted | 4 million words: 18-22 to 13 ns each (two alternating runs). 600,000: no clear gain |
| Windows keep dictionary strings as ids; morsels of 1 MB and up to 64 small partitions; 32-bit array codes; small bitmaps in SIMD registers | Rows left the L2 cache | Together, q11: 2.4 to 2.0. q10 and q13: none |
| Aggregation pushdown counts the join's runtime filter | q13 hashed three keys per event | q13: 1.5 to 1.3 |
| One page lookup per run of keys; direct states from the first ordered batch; narrow 128-bit values; tables sized or reused from the previous partition | Copies are sorted, and have 768 partitions | Together, q15: 14 (another cluster's run) to 10.7; at scale 4, 1.45 to 1.05. q14: no measurable gain, 4.1 and 4.3. Copies were being built during both later figures |
| A top-N aggregation takes its seeds from a sample (`top_n_sampling`) | Memory bandwidth limits a scan | q16: 5.8 to 5.1 with mostly cached columns. It reads 4 columns instead of 7 |
| The writer's dictionary loads its slots and values in separate passes | Four dependent cache misses per value | 14% to 5% of the samples, in profiles whose totals differ. The nightly join at scale 4, whose strings do not repeat: none (2.3) |
| Fixed-length strings expand in one pass per slice | 8% of q15 | 10.0-11.4 to 6.4-6.6 ns for 27 bytes (two alternating runs) |
| Usual page headers skip Thrift; equal miniblocks unpack together; small batches are joined before a scatter; a partial aggregation extrapolates its repeats | 1% to 5% of a profile each | Not measured alone |

The aims were 4 to 6 s for q14 and q15, 4 for q16, 1 to 2 for a medium query, and half of the nightly join. **q15, q16, the larger instances of q10
and q11, and the nightly join (39 s in one run, with partial copies) miss them.** No function has more than 7% of q14's, q15's or q16's profile.

## One scan for a top-N aggregation

[The rewrite](top-n-aggregation.md) scanned once for the bounds of hash buckets, and again for the groups of the largest. Now one split in 64 predicts those buckets,
and one scan computes both. A sample fails if the table is clustered by the key, and a poor threshold would then make the last scan aggregate everything. So the second
scan remains, for the large buckets that the sample missed. It and the third usually read nothing.

The two aggregations are branches of an `Expand`, and a partial step keeps one table per branch. With one table, the bounds would lose their array.
We rejected a plan node with two outputs, because every pass of the optimizer would need a case for it.

## Queries that were not tuned

Freight scale 4 with another seed, at a load average of up to 190. "Before" is the first commit with bucketed copies, so other changes of the same period count too.

| Task CPU, s | Before | After |
| --- | ---: | ---: |
| `count(DISTINCT id)` by a text column, in key ranges | 3.3 | 3.1, then 1.2 |
| `DISTINCT` of two integers | 0.76 | 0.63 |
| Two grouping sets | 0.88 | 0.72 |
| Millions of groups of a text and a date | 0.94 | 0.79 |
| Millions of groups of one text | 2.6 | 2.6 |
| `lead` over skewed partitions | 1.5 | 1.6 |

The first row exposed a mistake: the operator judged the keys by its first batch, which in a key range is small and narrow. It now collects 512 rows, and leaves narrow keys to the
general table only once they have repeated.

## What failed

- **Trusting the profiler's leaf frames.** It put 41% of q09 into a SIMD reduction, and we suspected boxed vectors. An unrolled loop has no debug
  information once it is inlined, so its samples go to the next call. `-XX:InlineSmallCode=600` keeps kernels apart; the time was cache misses on the states.
- **Touching each cache line of a block before unpacking it:** 0.30-0.45 ns against 0.34-0.47. The unpacking loop already overlaps its misses.
- **Summing each run of equal keys first** ("Sum each run of equal groups before updating its state", then reverted): 1.9-2.2 to 1.5-1.9 ns per row for runs of 8,
  and nothing for runs of 4. We expected 0.6.
- **q09 did not gain** from dropping the bitmap of used groups and two other passes (1.41 and 1.50 s). Its 16 MB of states miss the cache either way.
- **Pushing q13's aggregation below its join** first had no effect: the rule tested a join's distribution, which is chosen later.

## Not done

- One driver still builds each broadcast table. Workers of several cores were not profiled.
- `hash_bucket` is 8% of q16. A 32-bit hash would be faster, but stored plans use this one.
- Decompressing `event_time` costs 1.1 ns per row and saves 0.5 bytes, which a disk of 125 MB/s per core reads in 4 ns. It stays compressed.

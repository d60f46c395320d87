# The CPU time of uncached queries

## Problem

In [the trial](trial-runs.md), q15 took 17 ns of task time per event, q16 20 and q14 8. The goal was half of that.
**It was missed.** The medians of q14 and q15 fell by 17 and 13%, with overlapping ranges, that of a scan of a 32-bit column by 10%, and the latency of the queries that scan Parquet did not change measurably.

## Where the time goes

Two workers of one core and 2,500 MB, 40 million events, no column cache, and async-profiler on a heavily loaded AMD EPYC.
Such a small table needs `SET disabled_rewrites = 'range_partitioning'` to get projections. With 4 buckets and keys spread 32 times wider,
a bucket had the trial's 10 million events and its sparse pages. The figures are shares of a worker's samples at `735a02e1`, without the compiler.

| Part | q15 | q16 | q09 to q13 |
| --- | ---: | ---: | ---: |
| Reading, checksums of the store, planning of row groups | 9 | 21 | 6 to 20 |
| Decoding and scan filters | 13 | 33 | 20 to 41 |
| Aggregation, `DISTINCT` and windows | 27 | 12 | 6 to 36 |
| Join build | 14 | | Up to 4 |
| Join probe | 9 | 8 | Up to 27 |
| Shuffle write | 7 | | Up to 12 |

No method had more than 10%, except one gather in q09. A profile from a worker of the trial was as flat.

The limit for q15's tasks is about 3.5 ns per event: 0.3 to unpack two columns, 0.9 to add to a group (measured alone), an estimated 0.9 for the join of one shipment
per 7.8 events, and 1.5 for the groups of text keys. It now takes 11.5. **The distance is spread over about twenty passes of 0.2 to 1.6 ns each.**

## Changes

| Change | Its own gain | Measured by |
| --- | --- | --- |
| Deltas are unpacked and summed in registers | 0.52 to 0.28 ns per 32-bit value with AVX-512, and 0.42 to 0.32 with AVX2 | A loop over one page |
| | A whole scan of `route_id`: 1.09-1.27 to 1.01-1.03. Of 64-bit `charge`: 1.47-1.52 to 1.40-1.42 | A |
| 64-bit values are unpacked with AVX2, which ran a scalar loop | Cached `event_time`: 0.91-0.95 to 0.48-0.57 ns. Projections use the same kernel | A |
| A page of dictionary indexes that zstd hardly shrinks is a frame of raw blocks | `event_type`: 1.21-1.38 to 0.68-0.96 ns, for 0.39 instead of 0.34 bytes. Only new files gain | A |
| A filter that has pruned no page in 8 row groups tries only every eighth | It had 2 to 5% of q10 to q12 | Profile before |
| The sample for page runs is irregular, and unique keys enter an array index in one pass | Indexing q15's build side: 9 to 3.6% | Profiles |
| A join's memory estimate no longer parses its filter for each batch | It had 1% of q15 | Profile before |
| A build side of up to a tenth of the memory per core is sized like the previous partition's | Growth had 8% of q14 | Profile before |
| A bucket's conjuncts are tested for 16 blocks at once first | They had 2% of q14 | Profile before |
| Fixed-length strings have one loop for each kind of slice | 6.4 to 5.2-5.5% of q15 | Profiles |
| Each run of a bucket has its own buffer and sort | The sort: 10 to 3.7% of a build. The writer: 37% with 7 columns, then 34% with 8 | Profiles |
| Compressed shuffle blocks use the vector unpacker | 2.0 to 1.0 ns per integer | A loop over one block |
| Strings are gathered in short loops | 8-11 to 5-9 ns in the cache, and within the noise outside it | A loop |
| `count(*)` of a large table comes from its metadata, however few files it has | `weblog` 01 no longer starts a job. It took 4.6 to 6.8 times DuckDB's time | B |
| One group sums the halves of large integers separately | Not measured. `avg` of random `bigint` values took 11 ns per row | |

A is `ParquetBenchmark` on new freight data, with the read from the page cache. A and B alternated `735a02e1` with the later commit three times on an otherwise idle machine of 32 vCPUs.
A's results with and without `-XX:UseAVX=2` were equal, so its machine probably lacked AVX-512.

**A bug:** `PagedIndex.hasPageRuns` sampled every 511th row and compared it with the eighth after it. In batches of whole pages of 256 keys, which is what an aggregation returns,
every sample crossed a page boundary, so the densest input took the slowest path. Our first fix accepted near values instead of equal pages. It did nothing, because the next page is far away.

## Together

The later commits also have changes to plans and scheduling. Each cell lists all three runs.

| A, with `963f0f36`: two one-core workers, 30 million events, projections | Before | After |
| --- | --- | --- |
| q14, task CPU ms, median of 22 | 151; 139; 158 | 125; 124; 141 |
| q15 | 396; 424; 387 | 346; 420; 336 |

| B, with `8c49c1b4`: no derived data, cached hash tables or aggregate reuse | Target | Before | After |
| --- | ---: | --- | --- |
| `weblog` against DuckDB on 8 vCPUs, geometric mean | 0.4 | 1.10; 1.05; 1.13 | 1.01; 1.09; 1.06 |
| Without the column cache | 0.6 | 1.39; 1.39; 1.33 | 1.30; 1.29; 1.28 |
| Its first round against its median, cached | | 3.7; 4.9; 4.1 | 4.8; 4.6; 4.6 |
| `builds`, never tuned for | 0.4 | 0.92; 0.93; 1.03 | 0.99; 0.99; 0.95 |
| Freight q09 to q16 without the column cache, on 4 vCPUs | | 0.40; 0.40; 0.40 | 0.40; 0.39; 0.40 |
| Nexmark q2, thousand events per CPU-second | | 316; 361; 416 | 299; 392; 410 |
| q4 | | 280; 270; 312 | 262; 281; 294 |
| q5 | | 706; 616; 809 | 633; 760; 699 |
| q15 | | 682; 634; 1,045 | 718; 783; 804 |
| q18 | | 244; 201; 265 | 205; 236; 263 |
| q21 | | 429; 562; 593 | 471; 525; 539 |

All SQL answers of B equalled DuckDB's, on a new seed. Five benchmarks ran at once, on separate vCPUs. The gain of `weblog` is about what its `count(*)` explains.
Nexmark's ranges overlap for every query. No stored hash or state changed.

## What failed

| Attempt | Result |
| --- | --- |
| The fused delta kernel for a bucket's sorted keys, with the gaps added afterwards | 5.7% of q15 instead of 4.1%. Reverted |
| Sums over four interleaved parts of a batch, so that a row need not wait for the previous store | 0.85 against 0.91 ns for short runs, and slower for skewed and for distinct keys |
| Sums without the stride | No gain. Without the bit that marks a group, 0.14 to 0.19 ns less |
| Testing a join's bitmap with vector gathers, in separate passes, or as bytes | 0.59 to 0.65 ns against 0.60 |
| Vector access without bounds checks | No gain in the delta kernels |
| Copying a short string with `arraycopy` or one vector | No better than four words |

We expected the per-run buffers to halve the gather of a build. It still takes about 5 ns per value, probably because one run's column exceeds the second-level cache.

## Cold code

A cold worker's first round of the freight queries took 5.3 s in tasks, and a warm one 1.2. A quarter of that first round was Vector API code that ran without its intrinsics.
Compiling those fallback methods took another quarter of C2's 16 s, although the compiled kernels never call them.

| Option | Result |
| --- | --- |
| `CompileThresholdScaling` of 0.02 for the 14 classes with vector kernels | First freight round: 3.8 against 4.7 s in tasks, in one run. First `weblog` round against its median, in B: 3.4, 3.8 and 3.2 against 3.8, 3.6 and 3.7. Not adopted |
| Excluding the Vector API and class loading from C2 by a directive | C2 fell from 11.0 to 9.6 s, but the first `weblog` round's tasks took 29 s instead of 13. The fallback must be fast while its kernel waits |

Idle cores are probably the compiler too. In the best of 6 rounds, `weblog` 18 kept 3.0 of 4 cores busy outside the compiler; after 25 more, 3.6.

## What stands in the way

- **q15 needs fewer passes, not faster ones.** Stored aggregates per key would remove a third. A join that probes the aggregation's own table would save about 10%, and decoding `consignee` only for the 12% of rows that pass 5%. None was built.
- **A projection build** costs about 250 ns per row here, and the writer has only a third of that. The rest is the scan, two scatters, the shuffle and the store.
- **`weblog`:** `min` and `max` of an unsorted table still scan it (5.3 times DuckDB), and a top-N of uniform groups scans two or three times and then has too few partitions, so its last stage takes 130 to 200 ns per row.
- The nightly join's writer was not changed. It has 60% of that job's samples: zstd 19, gathering strings 12, hashes and Bloom filters 8.

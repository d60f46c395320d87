# Scans and the column cache at 170 million rows per core

All figures are from a shared, heavily loaded machine with the files in the page cache, so they are CPU times.

## Problem

A worker of one core and 3 GB holds 5 GB of files, and its cache about 1.1 GB. At `20858241` the cache hit 11% in the dense run. It stored whole
bytes per value, evicted by recency, and after each memory peak stayed small for two minutes.

## The uncached path

The estimated limit for a column of 2 bytes per row is 0.35 ns per row: one copy from the page cache, a CRC and SIMD decoding. **We did not reach it.**

| ns per row on one core, I/O thread included; cached bytes per row | File, before | File, after | Cache, before | Cache, after |
| --- | --: | --: | --: | --: |
| `hub_id` | 1.24 | 1.12 | 0.27; 2.04 | 0.23; 1.41 |
| `route_id` | 1.46 | 1.32 | 0.33; 3.04 | 0.29; 2.16 |
| `charge` | 1.59 | 1.31 | 0.33; 2.04 | 0.31; 1.93 |
| `shipment_id` | 1.67 | 1.37 | 0.39; 3.04 | 0.36; 2.79 |
| `event_time` | 2.48 | 2.34 | 0.44; 4.04 | 0.39; 3.29 |
| `event_type` | 1.18 | 1.24 | 0.28; 1.04 | 0.19; 0.41 |
| `temperature_c` (92% NULL) | 2.54 | 1.72 | 1.20; 5.74 | 0.49; 0.74 |

Each cell is the best of at least 14 rounds in one process. The integers' gain from files is that of SIMD unpacking and prefix sums alone. That of
`temperature_c` comes from scattering its few values instead of gathering every row.

**Wrong guess: that decoding was most of the cost.** After the change, a column takes about 0.22 ns in the kernels, 0.13 in `pread`, 0.08 in Thrift page
headers, 0.06 in the CRC, 0.07 in copies and 0.04 in allocation. The rest is per row group: opening the file, the thread handoff and planning, which run too
rarely for the optimizing compiler. Many chunks of `event_time` also have zstd, at 1.1 ns per row.

Not built, because each would save at most 0.1 ns: pooled read buffers, a page header parser of our own, reads on the task's thread, and comparisons on packed
values. Filters already ran on dictionary codes. In a profile of the short and medium queries at scale 68, no scan function has more than 2.1% of a worker's samples.

## Transcoded columns or encoded pages

One process replayed the event scans of 200 freight queries (70% short, 20% medium, 10% heavy) on one worker's 1,325 row groups, with a pool of 1.9 GB
and no operators. The last 120 count. The variants ran at the same time on different cores, three times.

| Cache | CPU, s | Hits | Read, GB | CPU with 145 row groups, which fit, s |
| --- | --- | --: | --: | --- |
| None, old reader (one run) | 30.7 | | 19.0 | 3.8 |
| None (two runs) | 25.3, 25.0 | | 19.0 | 3.5, 3.0 |
| Whole bytes, old policy and reader | 21.7, 24.8, 23.6 | 34% | 11.0 | 1.4, 1.5, 1.2 |
| Encoded pages ("Add a switch that caches encoded pages", then reverted) | 20.2, 26.1, 21.9 | 43% | 9.1 | 2.5, 2.9, 2.3 |
| **Bit-packed columns** | **17.6, 21.3, 21.7** | 43% | 9.1 | 1.4, 1.3, 1.2 |

We expected pages to hold more rows. They do not: the deltas of unsorted values need one more bit than their distance from the block's minimum, which
offsets the larger sorted and text columns. Bit-packed blocks also give random access, and cost nothing where everything fits.

## Eviction

- The least frequently requested column goes first, also under memory pressure. By recency, a large scan put its own columns last, just before its operators
  evicted the others. Counts halve every 32 requests per cached column, or every 10 minutes.
- The two-minute recovery prevented transcoding between frequent peaks. Now only observed waste lowers the limit: columns evicted before their second hit.
- Footers and aggregates yield after the segment and hash table caches, not before them.

`FileCacheTest` shows these properties. Their gain beside a batch job was not measured separately, and the constants are reasoned, not tuned.

## Bloom filters

A filter has up to 256 KB and had one checksum, so a lookup read all of it. Reading one block of 32 bytes unverified could drop a row silently. A checksum
per small block after the filter would need a second read. The footer therefore has the checksums of up to 32 parts, in about 200 bytes per filter, and a lookup reads
8 KB. Older and foreign files are read whole once per worker, which then keeps those checksums instead of the filter.

The damage test changed one byte of a filter. It now changes one in each part, because an unread part cannot affect the result.

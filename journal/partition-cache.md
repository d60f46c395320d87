# Joins and aggregations without a shuffle in each execution

[Bucketed copies](derived-data.md) have replaced this cache, and keep its way of falling back to a shuffle.

## Problem

On 8 workers of 4 cores on separate machines, with freight scale 10, `EXPLAIN ANALYZE` showed that the heavy queries sent the same
table rows in each execution. A worker's network interface carries about 140 MB/s, and a round trip takes 3 ms.

| Query | Shuffled, before compression | Network roofline | CPU roofline without the shuffle | Latency |
| --- | --- | ---: | ---: | ---: |
| q14 | 171 MB of `route_plans`, 116 MB of events | 220 ms | 30 ms | 570 ms |
| q15 | 458 MB of `route_plans`, 453 MB of partial sums, up to 118 MB more | 800 ms | 90 ms | 1,500 ms |
| q16 | 12 MB, in 12 stages in sequence with two scans | 10 ms | 70 ms | 340 ms |

The CPU roofline is the final plan's task CPU time divided by 32 cores. Each worker also rebuilt the hash table of `customers` for each q09 and q13.

## Options

1. **Key ranges per worker, with a local exchange.** A day's file spans 5 of 94 days of ids, so `n` ranges read each file
   `1 + 5n / 94` times: 1.4 times on 8 workers, 2.7 on 32 and 11.6 on 200. The ranges also move with the date filter, which defeats
   cache ownership. Not built.
2. **Shuffling only the unclustered side to those ranges.** It has the same read amplification, and still sends `route_plans`, the larger half. Not built.
3. **Caching only unfiltered inputs.** It leaves 40% of q14's bytes and 55% of q15's. Not built by itself.
4. **Caching every input as unfiltered hash partitions, with the filter above the cache.** Chosen. Each core filters its own 3 million
   rows, at about 4 ns a row, whatever the cluster's size. It costs a second copy of the columns per key and column set.
5. **Buckets.** Built too, for tables that do not fit in memory. They need a table declared that way.

## Design

A cached stage is an ordinary shuffle stage that may output fewer partitions. Heartbeats list each worker's partitions, so all
masters share one cache without a log entry. The list is only a prediction: an attempt that lacks its partition fails, and the
scan reruns for the missing partitions. The key hashes the files up to a data sequence number, so appends do not invalidate it.

## Gain of each step

Milliseconds of `EXPLAIN ANALYZE`, run serially: the median of 5 to 35 warm runs after one restart per row. The rows were not
alternated, and other guests took up to 20% of a core, so differences below 15% are noise.

| Step | q14 | q15 | q16 |
| --- | ---: | ---: | ---: |
| Compressed shuffles, `partition_cache` disabled | 502 | 1,058 | 249 |
| Cached partitions, and the hash tables of the unfiltered side | 103 | 276 | 249 |
| Partitions sorted by key | 91 | 255 | 262 |
| One lookup per run of equal keys | 87 | 217 | |
| Composite keys, instead of the two passes of [top-N](top-n-aggregation.md) | 90 | 227 | 163 |

`bench analysts` at 2 queries/s for 120 s, with warm caches and the seed used in development. "Off" disables the defences `partition_cache` and
`hash_table_cache`. Each figure is one run, and no check failed.

| | Off | On |
| --- | ---: | ---: |
| 8 machines: p95 in s | 0.453 | 0.204, 0.203 |
| Shuffled MB; task CPU seconds | 4,178; 168 | 394; 96 |
| Median of q09, which uses only a cached hash table, in s | 0.101 | 0.080 |
| One machine, 2 workers of 2 cores, scale 1.25, alternating: p95 in s | 0.217, 0.230 | 0.172, 0.156 |

Beside the streams and the nightly join, the heavy queries' median was 0.23 s. After the kill, one execution of each template
refilled the lost partitions in 0.64 to 0.80 s. No heavy query exceeded 0.5 s when the replacement joined.

With 32 buckets of a text key, an aggregation of 8 million rows and its join with 2 million took 185 ms instead of 356, and shuffled 315 bytes
instead of 23 MB. Those are medians of 6 alternating runs on one loaded machine, with 2 workers of 2 cores.

## Failures and wrong guesses

- **Sorting alone did not speed up the aggregation:** 1,435 ms of CPU against 1,320, although it cut q14's join from 556 to 191.
  Each row of a run waited for the previous row's store to the same array entry. With one lookup per run, it takes 792.
- **Filling within the query** took 1.4 to 3.2 s, and up to 4.1 s with the sort. Fills, moves to a new worker and sorts are now
  batch work. Queries that run back to back during the 5 to 8 s of a fill still take up to 2.6 s.
- **Two partitions per core** should have softened the imbalance after a worker loss. On 7 of 8 workers, q14 took 120 ms and q15 253,
  against 92 and 220 with one. We kept one.
- **The optimizer built q14's hash table on the narrower, filtered side,** which no later query can reuse. Swapping the inputs cut
  the join's CPU time from 821 to 556 ms, and q15's from 1,185 to 629.
- **Skipping stages without input rows** first treated a cached stage as empty, because it has no outputs. q15 returned in 14 ms,
  which exposed it before it landed. With merged single-task stages, top-N runs 8 stages instead of 12.

## Network cost

A shuffled byte costs half a hash probe between machines. That hardly changes the choice between a shuffle and a broadcast through
an exchange, because both pay it. It matters for tables that each worker can scan from its own cache. q13 had sent 4.4 MB of
filtered customers from 6 tasks to every worker; with a local scan and a cached hash table, it fell from 240 to 168 ms in single runs,
between which shuffle compression also arrived.

## Not done

- Column sets share nothing: q14 and q15 each cache `shipment_id` and `event_time`.
- Writes, such as the nightly join, read no cached partitions. An adopting master would need the shuffled partitions in the log.
- A delete or compaction of one file invalidates all partitions of its table.

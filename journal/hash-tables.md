# Hash tables, aggregation and joins

## Problem

The medium and heavy freight queries spend most of their CPU time in hash tables. The same table must serve aggregation, joins
and stream state, for any key type, within a memory pool.

Single-core prototypes with 64-bit keys, made before the engine existed, gave the starting point (ns/row):

| Operation | DuckDB | Prototype |
| --- | --- | --- |
| Aggregate, 10M groups, one table | 112-120 | 53-68 |
| The same with 512 radix partitions | | 13-19 |
| Probe 100,000 build rows | 29-39 | 3.4-3.9 |
| Probe 20M build rows | 175-288 | 14-18 |

All figures below come from a 32-core AMD EPYC virtual machine that other builds and clusters were using (load average 10 to
70). They are CPU times unless stated. Differences under 25% are noise.

## One table with dense ids

The prototypes kept key and states in the slot. That needs a loop for each combination of key and aggregate types, and the
engine generates no code. `GroupTable` instead maps keys to dense ids, and each accumulator is one loop over those ids. Streams
and window frames reuse both.

Strings are interned through a cache per dictionary. The integers are then packed into words by their ranges, and the table
picks the cheapest index: an array, a slot whose tag holds the whole key, or a table of the words. Only many distinct strings
that arrive without a dictionary, and integers spread over more than 58 bits, are compared column by column.

## What the profiles changed

1. **Short loops for cache misses.** The first probe loop loaded a slot, compared it and compacted the misses without a
   branch. Beyond the L2 cache it was far slower than expected, because few iterations fit in the reorder buffer:

   | Random access, ns/row, best of 9 | 512 KB | 8 MB | 128 MB |
   | --- | --- | --- | --- |
   | Load and compact in one loop | 1.7 | 18.0 | 14.1 |
   | Load in one loop, compact in the next | 1.6 | 4.6 | 8.7 |
   | Add with an overflow test and an empty marker | 2.9 | 18.4 | 27.8 |
   | Plain add | 0.9 | 4.6 | 7.4 |

   Loads now have their own pass, and a sum checks one bound per batch. Probing 1M sparse keys went from 66 to 31 ns/row, and
   aggregating 100,000 sparse keys from 59 to 16.
2. **Keys of several words.** At first a key that did not fit in one tag was compared column by column. In q10 (a string and
   two nullable integers) and q13 (two strings from a join) that comparison and string hashing took about half of the samples.
3. **Counts and sums share a row.** With one array per call, q16 missed the cache once per call and row.
4. **Joins on packed keys store no second copy of the keys,** and runtime filters test 64 rows into a mask.

Changes 1 to 4 together, on 2 workers of 4 cores at freight scale 5. The two builds alternated three times; each figure is the
range of the three means of 5 runs, in worker CPU seconds:

| | q09 | q10 | q13 | q14 | q15 | q16 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.66-0.83 | 1.79-1.99 | 2.17-2.35 | 1.80-2.41 | 4.9-5.7 | 6.1-6.8 |
| After | 0.70-0.79 | 1.19-1.99 | 1.21-1.48 | 1.59-2.17 | 4.2-5.3 | 4.0-4.8 |

Only q13 and q16 are outside the noise. In the same series, the 16 freight queries took 13.3 CPU seconds against 40.3 for
DuckDB on Parquet with 8 threads, and TPC-H at scale factor 1 took 3.5 against 10.2. The column cache was warm.

## What did not help

- **Radix partitioning gave nothing like the prototype's 4x.** For 5M sparse groups with a count and a sum, one table took 67
  ns/row, and partitioning after 2, 8 and 24 MB took 71, 56 and 67. Once misses overlap, a copy of every row costs about what
  it saves. On q15 and q16 the two were within noise. It stays, at 8 MB, because it is also the spill path.
- **Smaller final tasks.** Limiting a task to 4 MB of input changed nothing. Raising the shuffle from 32 to at most 256 partitions, so that
  every table fits in L2, raised q15 from 2.9-3.1 to 4.8-7.9 CPU seconds.
- **A partial table of 131,072 groups** instead of 1M raised q15 from 2.9-3.1 to 3.6-3.9.

## Spilling

We first planned to turn spilled partitions into tasks for any worker. Operators process their own partitions instead: the
coordinator sizes tasks from the reported partition bytes, so spills are rare, and a commit needs no record of them. The cost
is that one worker handles a hot key alone.

An aggregation that runs out of memory freezes its table and partitions the raw rows of other keys. The alternative, spilling
states, would not work for `array_agg` or percentiles. Frequent keys arrive early, so they stay in the table.

Two mistakes showed up under small pools:

- A frozen table waited for memory that its own partitions held, until the 60 s timeout. It now spills them first, and small
  requests overdraw the pool instead of waiting.
- With 512 MB workers, four partial tables held 100 to 130 MB of a 274 MB pool, and a table was reserved only after it had
  doubled. The limit now follows the memory per core, and a table reserves 2.5 times its size.

## Known costs

One task builds a broadcast table while the stage's other tasks on that worker wait. For the 1M customers of q09 they waited 97
ms in total, in a query of 50 ms on 8 cores.

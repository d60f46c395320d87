# The sort and the writer of a wide join

## Problem

On separate machines, joining, sorting and writing took 195 of the nightly job's 273 CPU-seconds. [The sort](table-write-bytes.md) ordered all 21 columns of a driver's
whole output. It merged every column, had to spill in a large job, and flattened the build side's dictionaries.

## Sort the probe side

Compression needs only adjacent copies of a build row. Sorting each partition's 11 probe columns before the join gives that, because the join keeps the order of its probe rows.
Where the probe side is the repeated one, its copies are adjacent already, and nothing is sorted. Hot partitions can still be divided.

5 million rows on Garage, two workers of one core. One run of each commit, at the same time on a busy machine; the operator times are from `EXPLAIN ANALYZE`.

| | `75268793` | After |
| --- | ---: | ---: |
| Sort, ms | 3,919 | 1,603 |
| Join, ms | 559 | 451 |
| Writer, ms; ns per value | 3,269; 31 | 2,271; 22 |
| The stage's CPU time, ms | 7,875 | 4,706 |
| Bytes per row | 19.7 | 19.7 |

With 20 million rows and four workers of one core, the first execution took 13.0, 14.2 and 16.1 s before, and 11.8, 11.2 and 11.1 s with this change and the next, in alternation.
DuckDB took 8.6 to 9.2 s to write a local file. Larger jobs, in which the old sort spilled, were not measured.

## Encoders

One column of 524,288 values on one thread, two alternating runs on a noisy machine:

| Change | Column | Before: ns; bytes | After |
| --- | --- | --- | --- |
| Bulk plain values, and one hash per run for the sketches | Timestamps in runs of 8 | 24; 0.94 | 15; 0.94 |
| The same | 2,000 integers in runs of 8 | 15 to 18; 0.19 | 10; 0.19 |
| One hash per distinct value of a narrow range | 2,000 integers | 10.5; 1.52 | 7.9; 1.52 |
| A dictionary wherever it saves a fifth of the deltas' bits | 140 spaced integers | 9 to 10; 1.61 | 9; 0.76 |
| The same | A flag | 12; 0.09 | 9; 0.07 |
| One lookup per run of a large input dictionary | Names in runs of 8 | 125 to 141; 1.62 | 60 to 88; 1.62 |
| Plain values where deltas save less than 3% | Random 64-bit values | 20 to 68; 9.04 | 15 to 46; 9.01 |
| The hash in two loops, so that the JIT might vectorize it | A million integers | 11.6 to 12.4 | 12.4: no gain |

## Distance from the limit

The target of 25 ns per value is met only for sorted output. The unsorted write to a directory took about 49 ns per value before these changes, on a heavily loaded machine, and was not timed again.
zstd had 21% of that worker's samples, nearly all on two text columns. A distinct name costs over 150 ns, and a flat string with few values 40.
`weblog`'s table took 700 MB before the new dictionaries, against DuckDB's 610 MB; 34 MB of ours are Bloom filters. The target of no more bytes than DuckDB's is therefore not shown.

Run-length indexes for short runs were not built. An estimate gave them 15% more bytes than plain values with zstd, and bytes limit these writes.

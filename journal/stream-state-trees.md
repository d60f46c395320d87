# View state beyond memory

This replaces the ranges of [stream state](stream-state.md), their [merging](always-on.md), and the full rewrite of a
[rescale](stream-rescaling.md). All figures are from a 32-vCPU AMD EPYC whose load average was 15 to 120, one run each.

## Problem

A range of windows was loaded whole, and all its rows were written again after each load. On 512 MB workers:

- A `count(DISTINCT)` view and a long window by shipment failed within two minutes, because one window exceeded half of the pool.
- A backlog with 256-byte keys reserved 381 MB of a 172 MB pool and ended every worker. Each range had a limit, but not their sum.
- With 2,000 random updates/s, a checkpoint wrote 114 bytes per update at 1 million keys and 3,203 at 30 million.

## Roofline

Three pools of 172 MB, times 10, hold about 50 million groups of 100 to 130 bytes. Encoded they take 25 bytes each, or 420 MB a worker.
At 20,000 uniformly random updates/s, a worker changes 13,000 groups in each 2 s checkpoint.

| Design | Reads per checkpoint and worker | Writes | Result |
| --- | --- | --- | --- |
| Ranges that also split by hash | Every range: 420 MB, hashed | 420 MB, and all rows of the view | The earlier design without windows: the 28 times above |
| Hash partitions with a log of deltas, scanned for the changed keys | 420 MB and 17 million probes | 0.3 MB, and compaction | Not built: its time follows the state |
| Partial aggregates in the view, merged by readers | None | 0.3 MB | Not built: other Iceberg readers would see partial rows |
| An embedded key-value store | Like the next | Like the next | Not built: a second store, one row at a time, with memory outside the pool |
| Sorted runs of 4 KB blocks in the exchange store (chosen) | At most 13,000 blocks, or 53 MB, of each run | 0.3 MB, times about 7 for merges | Below |

Lookups select blocks in key order, so many keys make a sequential scan, and never cost more than the second design.

## Decisions

**A state file owns one data file.** Each stored group has its row's position, so the lookup that finds its state also finds the row
to delete. A restore then rewrites nothing. The deletion vector also tells a merge which states are superseded.

**The order is window, then hash.** With hash first, old windows would be copied by every large merge, retention would read all files,
and queries could not prune by time. With window first, a file of several windows spans its key group's hashes, so a rescale
rewrites it. A file within one large window usually belongs to one new key group, and stays.

**A merge trims its inputs.** After each output file, the inputs lose the keys that have moved. No merge state is stored, and no
checkpoint waits for a whole merge.

**A distinct value has one row per period of windows,** with a bit for each. One row per window would take 6 lookups for an event of
a 6-window `HOP`; this takes about 1.25. A covered prefix and suffix would suffice for events, but not for the old format's single windows.

## Results

| Measure | Result |
| --- | --- |
| `large-state --seed 2 --build-multiple 1 --measured-seconds 150`: age of the oldest invisible event, p50 and maximum | 2.9 s and 8.3 s, through the kill and the rescale |
| The same with 50 million shipments and an earlier merge policy: usual checkpoint; first after the kill; first after the rescale | 0.7 to 1.2 s; 5.2 s; 3.5 s, which wrote 267 MB of 1.3 GB |
| The backlog with 256-byte keys | 540,000 events in 10 s; the largest sample of reserved memory was 61 MB |

`checkpoint-cost`, in bytes per update, with merges of at least 3 runs:

| Updates per checkpoint; per key | State: 1 and 30 million keys | With the view's files |
| --- | --- | --- |
| 40,000; 1 | 72 and 171 (2.4 times) | 167 and 421 (2.5 times) |
| 4,000; 0.1 | 71 and 239 (3.4 times) | 200 and 1,048 (**5.2 times**) |

The miss is probably the deletion vectors, which were not measured separately. Iceberg has one per data file, so random updates rewrite
up to a bit per row of the view: 940 bytes per update here. Rewriting files sooner shrinks the vectors, but by estimate the best
trade-off still grows with the square root of the keys.

## What was tried

| Step | Measurement |
| --- | --- |
| Probing the hash table with every row of a selected block | 44% of the CPU samples in a backlog of new distinct values |
| A binary search of the block for each key, if it has few (kept) | 29% |
| No groups in memory between checkpoints | The guess was 15% more CPU for the stream tasks of `bench stream`. The task threads took 16.3 s against 12.9 s for ranges, in 25 s side by side |
| Slices in key order, so that a flush accesses groups sequentially (kept) | 17.0 s against 13.3 s: no gain by itself |
| Frequently changed groups stay in memory with their positions; merges take at least 5 runs; a prefetch in floating-point sums (kept) | 16.0 s against 13.8 s. Not measured separately |
| Few unchanged groups are written again (kept) | A view of 100 groups in 8 key groups: 20 blobs per checkpoint, as with ranges, instead of 30.6 |

**State that fits in memory costs more CPU than it did.** A `HOP` now stores each window's states, where ranges stored each slice's,
and each flush sorts its groups. In two runs of `bench stream --seed 7 --warmup-seconds 45 --measured-seconds 60 --fault none
--worker-memory 4GB --cpus none` beside `6420d16`, the stream tasks took 33.7 and 32.2 s against 30.0 and 28.3 s. Events per CPU-second
were 213,000 and 221,000 against 249,000 and 263,000. The largest other difference is JIT compilation; those builds also differ in
other modules, and the runs do not separate the causes.

Not built: Bloom filters, which would save most lookups of new keys (the backlog of `large-state` loads 99,000 to 124,000 shipments/s,
limited by the one key group of the distinct view); a second exchange that spreads one group's distinct values over workers; and one
segment for all key groups of a worker.

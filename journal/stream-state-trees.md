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

## Equal values in different forms

A query's `sum(DISTINCT x)` adds the minimum of `1.0` and `1.00`, or of `1 day` and `24 hours`. A view adds the first that arrives, and
its accumulators cannot retract it. Recomputing the group would read its whole distinct set, so a view refuses such calls.
`min`, `max` and `any_value` drop `DISTINCT` instead. Floating-point sums stay, because they return 0 for both zeros.

## Idle stores

Only a new run could start a merge, so an idle view kept whichever runs its last checkpoints had left. `StreamStateTest` timed out on
its file count in one of two runs; the files were not preserved, so that cause is inferred. A store whose run count is unchanged for
16 checkpoints now merges 3 or more runs. Each checkpoint of waiting admits a further 64th of a file, which bounds the cost for sporadic input.

## CPU time by thread

Seconds of CPU time in 25 s of `bench stream`, from `/proc`, in the side-by-side runs of [performance](third-release-measurements.md#streams-alone).
The first run of the trees lacked the merging of idle stores.

| Threads | After about 60 s: ranges | Trees | After about 220 s: ranges | Trees |
| --- | ---: | ---: | ---: | ---: |
| Workers: tasks | 14.6 | 16.0 | 13.0 | 13.8 |
| Workers: Kafka readers | 7.4 | 7.2 | 5.9 | 5.8 |
| Workers: optimizing compiler | 8.0 | 11.0 | 1.4 | 2.5 |
| Workers: I/O and RPC | 2.6 | 3.5 | 2.4 | 3.1 |
| Workers: others, and threads that ended | 1.8 | 4.1 | 0.7 | 0.7 |
| Masters | 8.8 | 8.7 | 6.0 | 5.9 |

A target of 590,000 events per CPU-second allows 17 s in all, which the readers and tasks exceed by themselves. JSON decoding is a
third of the stream tasks' samples, and the keyed tasks are half. The compiler has no dominant method: it compiled 844 in the second minute,
and the largest took 4% of its time. In the masters, Iceberg commits have 17% of the Java samples and the benchmark's statements 15%.

| Step | Measurement |
| --- | --- |
| A new key is searched only in the runs and key range from before the table was last emptied (kept) | Reading stored blocks had 9% of the Java samples of 2 GB workers. With 4 GB, the stream tasks still took 13% more than with ranges, as before: no measured gain |
| No request for earliest offsets in lag reports; one timer for both transfer windows; direct comparison of wide decimals in Parquet statistics (kept) | Not measured separately; each was about 1% of the samples or less |
| Polls of 2,048 or 512 records instead of 16,384 | 619 and 612 ns a record against 659 ns, in three bare consumers side by side. That is 1% of the total. Not kept |
| `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120` | 248,000 events per CPU-second against 215,000 after a 45 s warm-up, because the optimizing compiler took half the time. Stream tasks took 28.2 s against 26.6 s, and queries 1.7 s against 1.4 s. Not kept: the gain ends with the warm-up, and the loss does not |

## Figures of the ranges

These precede the trees. The first table is from `6420d16`.

400,000 events/s into the three freight views, on 4 workers of 4 cores of an otherwise idle 32-core AMD EPYC. The range is that of 3 runs of
`bin/crossdock bench stream --seed 7 --warmup-seconds 45 --measured-seconds 60 --fault none`.

| Measure | Result |
| --- | --- |
| Append to visible: p50, p99, maximum | 1.31 to 1.37 s, 2.30 to 2.37 s, 2.36 to 2.46 s |
| Cores used by stream tasks | 0.47 to 0.53 |
| Cores used by the worker processes, with Kafka clients, JIT compilation and the benchmark's queries | 1.07 to 1.23 |
| Events per CPU-second of workers and masters | 257,000 to 294,000 |

Recovery was timed on the same machine while other work kept its load average between 55 and 160, one run each.

| Load | Fault | Time to the next completed checkpoint |
| --- | --- | --- |
| 400,000 events/s (`bench stream`) | Kill | 2.5 s |
| 400,000 events/s (`bench stream --fault freeze`) | Freeze | 6.5 s |
| 100,000 events/s, 1% late, a history sink, 512 MB workers (`bench stream --preset large --blob-store local --brokers 1`) | Kill | 1.9 s |

```sh
bin/crossdock bench stream --seed 2 --warmup-seconds 30 --measured-seconds 60 --fault none     # bd35ea6
bin/crossdock bench stream --seed 2 --warmup-seconds 30 --measured-seconds 80 --fault freeze   # baseline
```

| 400,000 events/s into three views | No fault | One worker frozen |
| --- | ---: | ---: |
| Events per CPU-second of the master and worker processes | 258,000 | 242,000 |
| Append to visible: p50; p99; maximum | 1.4; 2.4; 2.6 | 1.4; 6.7; 7.4 |
| Freeze to the next checkpoint | | 6.3 |

The CPU time includes the benchmark's polls and verification queries.

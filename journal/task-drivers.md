# Several drivers in one task

## Problem

[A task became a worker's share of a stage](worker-tasks.md), so several threads must run it. Every operator was written for one thread,
spills by itself, and must return the same answer in a rerun.

## Options

Compared by reasoning, before any code.

| Option | For | Against |
| --- | --- | --- |
| Thread-safe operators with shared hash tables | One table per worker | Every operator and its spilling change, and a one-core worker pays for atomics |
| Local exchanges between pipelines | Any plan runs in parallel | A copy and a queue at each blocking operator |
| **Each driver runs the whole plan on the morsels that it takes** | No operator changes: a stage is already correct for any division of its input | Needs a merge step, and one hash table is still built by one thread |

## Decisions

- **Runs with stealing, not one counter.** A shared counter gives each driver every nth row group, which reopens files and spreads clustered
  keys over all partial tables. Each driver has a contiguous run, and then steals half of the longest. Writes do not steal, so files keep
  narrow bounds.
- **Read-ahead defeats stealing.** The Parquet scan took up to 40 splits in advance, a driver's whole run in most queries. A driver now holds
  a quarter of what it has left, or up to 8 morsels while it waits for a read.
- **Partitions run below a cut.** A join's inputs must read the same partitions, so the plan from the highest join, final aggregation or
  window down is created again for each morsel. Partial aggregates, top-N and the sink above it persist.
- **A late driver does nothing.** Once a driver has seen the end of the input, those that have not had a core create no operators.
- **The merge is optional for every row,** because the next stage merges again. It therefore never spills: rows that exceed memory pass
  through. Drivers deposit their groups in 64 hash buckets and merge ranges of about 32,768 rows. The partial aggregation's own bypass rule
  would misjudge this input, since the first driver's groups are all distinct. The merge stops instead after a range that keeps over 70%.
- **Each driver encodes its own chunks** of the one segment, and takes a lock only to place a chunk. The index is in partition order. The
  bytes on disk are one run per driver and flush; they are not merged.
- **Broadcast tables are built concurrently, not cooperatively.** A driver that would wait builds a later join's table, and ignores its
  errors, because an empty earlier table makes it unnecessary. Dividing one build needs a partitioned index, which was not built.

## Gains

Four drivers with the same 60,000 groups shuffle 60,000 rows instead of 240,000 (`OutputMergerTest`). The time that the merge and the
concurrent builds each gain **was not measured**; the flags `driver_merge` and `concurrent_builds` exist for that.

## What went wrong

A driver joined the merge only if its root operator had a certain class, which was the same for all drivers when it was written. The reuse of
cached aggregates then made that a decision per driver, which can change while a task starts. One driver would deposit its groups and leave,
the other would never arrive, and the groups would be lost. No test showed it; reading the two changes together did. Every driver now
arrives, whatever its source. Membership of a barrier must follow from the plan alone.

## First executions

28 statements of `rides` and `clickstream` at scale 0.4, each once per round after a restart, on 2 workers of 2 cores. The machine was shared
and overloaded, and each row is one run: the two default runs differ by half, so compare rows only within a series. Geometric means in ms.

| Series | Setting | Rounds 1, 2, 3 | Workers' CPU time | First / third |
| --- | --- | --- | --- | --: |
| 1 | Default | 385, 223, 176 | 1,215, 684, 495 | 2.2 |
| 1 | No speculative traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 450, 223, 177 | 1,333, 685, 500 | 2.5 |
| 2 | Default | 587, 332, 237 | 1,842, 1,005, 643 | 2.5 |
| 2 | No inlining of `pollOutput`, `evaluate` and four other per-batch methods | 612, 305, 281 | 1,869, 884, 677 | 2.2 |
| 2 | No branch profiles | 745, 454, 308 | 2,126, 1,395, 873 | 2.4 |
| 2 | 20 s of warm-up with 40 consumer plans instead of 3 s with 7 | 488, 279, 213 | 1,525, 879, 572 | 2.3 |

The guess was that each new query deoptimizes the shared kernels, so that removing traps would help most. It gained nothing. The long warm-up
took 17% off the first round, but also 10% off the third, so part of that is noise. It is available as `--warm-up-seconds`, and is not the
default because it delays the replacement of a lost worker. **The target of 1.3 is missed.** The first round also fills the column cache, which
these runs do not separate. The JDK's AOT cache was not tried.

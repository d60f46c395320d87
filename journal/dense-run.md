# The main job at 170 million events per core

## Problem

`bench mixed --preset dense` has 680 million events on 4 workers of one core and 3 GB. Commit `20858241` was overloaded there.
Its workers used 1,122 CPU-seconds in the measured 300 s: tasks 623, I/O threads 184, garbage collection 110, network threads 97 and
the JIT compilers 79. They shuffled 38 GB, spilled 12 GB, sent 53 GB of replicas and read 217 GB of files.

All figures come from a 32-vCPU AMD EPYC virtual machine that builds and other clusters shared (load average 15 to 95). Equal work
varied by up to 40% in CPU time. **Each comparison below is one or two runs, not three alternating ones,** so small differences are not established.

| Seconds, one run each | `20858241`, 300 + 300 s | `519e6d7c`, 120 + 180 s |
| --- | ---: | ---: |
| p95 of all queries | 130.8 | 12.2 |
| p95 of short; medium queries | 2.4; 38.4 | 0.20; 5.0 |
| Median heavy query | 130.8 | 12.8 |
| Nightly join under load; alone | 131.2; 19.7 | 13.8; 12.0 |
| Share of tasks in the workers' CPU time | 55% | 69% |
| Failed checks | 4 unfinished queries; the batch time | None |

## Roofline

Assumed costs, from [earlier measurements](dense-keys.md) and the profiles below: 0.35 ns to read a byte from the page cache, 0.5 ns to decode a
value, 1 ns for a lookup in the CPU cache and 8 ns beyond it, 10 ns to partition and encode a row, and 2.5 ns to write, send and receive a shuffled byte.

| Query | Rows scanned | Files read | Shuffled | Largest state | CPU floor | Workers' CPU: first profile; last |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Medium, q09 to q13 | 50-260 M | 0.3-1.5 GB | Up to 0.2 GB | 50 MB | 0.4-1.2 s | 1.4-7 s; 1.3-5 s (q09, q13) |
| q14 | 620 M + 89 M | 5.0 GB | 2.0 GB | 1.3 GB | 10 s | 29 s; 17 s |
| q15 | 610 M + 89 M | 4.1 GB | 3.9 GB | 1.6 GB | 20 s | 53 s; 38 s |
| q16 | 2 x 635 M | 10 GB | 0.03 GB | 20 MB | 7 s | 17 s; 8 s |
| Nightly join | 45 M + 89 M | 3.0 GB | 2.3 GB | 0.6 GB | 20 s | 89 s, cold; 46 s |

File and state sizes are calculated from column sizes. A short query reads 8 to 50 million rows of a few columns, 0.05 to 0.2 s. The last column includes the faster
decoder, cache and scheduler that were written at the same time.

The mix thus needs at least 0.75 of the 4 cores, and q14 at least 2.5 s alone. With streams and overlapping queries, **a p95 of 4 s is at the floor
of any plan that shuffles `route_plans`.** On real machines, a disk of 125 MB/s per core would need 10 s for q14's files, and a link of
35 MB/s per core 7 s for its compressed shuffle, so bytes limit it before CPU time does.

## Changes

| Change | Evidence | Its own gain |
| --- | --- | --- |
| Background replicas get 4 MiB per second and core, small segments first | They were 1.4 times the shuffled bytes | 176 to 15 MB/s in the cluster. The kill reran 33 tasks instead of 21 |
| [Admission](../docs/admission.md) by disk space, across masters; replicas are evicted for jobs | 38 GB on disk; each master admitted two heavy queries, and more after 30 s | The run fits in 5 GB per worker. Not measured alone |
| A dense key addresses its aggregate states | q15 missed the cache in the index and in the states, and overflowed into partitions | q15's tasks: 41 to 28 s. q09: 1.7 to 1.4 s. q13: 3.4 to 3.8 s |
| `join_key_ranges` | The nightly join shuffled all plans for a tenth of their ids | 5.9 to 2.3 GB; 17.7 to 12.7 s |
| Partitions of 32 MB, joined one at a time; one loop to find a key's page | Three cache misses per probe in tables of 10 million rows | q14's join stage: 8.0 to 6.3 s. The producers' second pass costs about as much, so the gain is memory: nothing spills |
| A top-N aggregation's first scan skips rows without weight | It hashed 635 million rows, mostly to add 0 | q16's tasks: 12.5 to 5.8 s, together with the new decoder |
| Strings of a shuffle that exceeds memory are compressed on one host too | `consignee` is 29 of 36 bytes per row | A quarter of those bytes. CPU time not measured alone |
| A batch job that ran alone can be displaced for 7.5 s instead of 0.5 s | It took a fifth of each core during a heavy query | Up to a fifth of the latency, by calculation |
| G1 marks from 80% of a heap of 3 to 8 GB, with regions of 8 MB | Each large array started a cycle | Marking: 2.0 to 0.3 s per 43 s of tasks |
| Higher thresholds for the optimizing compiler | It took 31 s of a new worker's first 110 s | Stricter thresholds than those kept: 10 s, on a worker that got half as many tasks. In the dense run it still takes 21 s of the first 120 s |
| `partitioned_write_input` | Loading one file per day shuffled twice the table | 2.2 million rows: 6.6 MB to none. Not timed |

JVM options were compared within one cluster, by starting each worker with other options.

## What failed

- **Compressing integers on one host.** We estimated 4 ns per shuffled byte, and so a gain. q14 took 21 CPU-seconds with it and 17 without; q15, with its
  strings, took 38 both ways.
- **Long queries of similar size in arrival order.** It should help two overlapping heavy queries. But medium queries reached the same level,
  and waited 10 to 17 s for 2 to 4 s of work.
- **The optimizer's sizes for admission, as they were.** q16 waited 13 s for the disk space of a third scan that it never runs.
- **Admission by estimates alone.** Nine joins that each fitted only alone arrived at three masters at once, and seven failed: their size was 1.7 times
  the estimate, and masters learn of each other's jobs after 250 ms. Blocking the writers would deadlock, since each holds half of its output.
  Such a query now releases everything, claims the whole budget, checks after 600 ms that no other master did, and runs again.
- **Key ranges only between a join's two inputs.** The tests passed, and the nightly join did not change: all equalities of a tree of inner joins are on its top join.
- **`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`** halved the compiler's time (15 to 7 s), but tasks took 9% longer. The second option alone saved 5 s
  once per worker. We left it out, because a Vector API helper that is not inlined allocates its vectors.
- **The parallel collector** paused for 4.4 s in all, against G1's 2.1 s. `MaxTenuringThreshold=1` changed nothing.

## Not done

- The share of tasks is below the target of 85%. File reads and the network's copies run on other threads, and a replaced worker compiles for a minute.
- q15 shuffles 89 million strings, of which the join keeps a tenth. Fetching them after the join would halve its shuffle.
- The Parquet writer is unchanged. It compresses dictionary indexes of strings for a gain of 10%, and decompressing those is 4% of q14.
- A table write, or a query that has returned rows, can still fail with 53100 beside an underestimated job.
- The reference run was not repeated for these changes.

## The full-length run

The short run above hid the batch job's limit: its nightly join took 1.16 times its time alone, but [the full run](../docs/performance.md#the-dense-run) of `b7dc8565`
took 2.03 times. Its two slowest joins, 56 and 51 s, overlapped the kill and six heavy queries. The longer displacement of batch jobs is a likely
cause, we thought; [it is not](cpu-scheduler.md#the-batch-jobs-slowdown-in-the-dense-run). The workers used 1,120 of 1,200 CPU-seconds: tasks 796, I/O threads 114, network threads 68, garbage collection 62 and the JIT compilers 54.

## With bucketed copies

One full run each, on seed 1, in one cluster directory and in this order. Every check held. The machine's load differs, so the last step mixes two causes.

| Seconds | Load average | p95 | p99 | Medium p95 | Maximum after the kill | Nightly join: loaded; alone |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `79c90c4d`: copies without replicas | About 100 | 3.85 | 22.3 | 2.9 | 22.8 | 23.4; 12.8 |
| `68e5e213`: a replica of each bucket, writes use copies, faster kernels | Shared with builds and tests | 3.76 | 6.3 | 2.0 | 6.3 | 9.5; 6.5 |
| `93c38cae` | Nearly idle | 1.85 | 4.4 | 1.39 | 4.9 | 5.9; 4.3 |

The first p95 met the target by chance: rebuilding the lost buckets took 167 s, in which heavy queries shuffled again.

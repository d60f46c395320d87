# Workers with a 512 MB heap

All runs are `bench mixed --preset large`: four workers of 4 cores, three Garage nodes and three brokers on one virtual
machine with one disk. Other work ran on the machine too, and each row is a single run, so read the figures as orders of
magnitude.

## Out of memory

The first run lost all four workers to `OutOfMemoryError`. We expected allocations that the pool did not see. Heap dumps
of three workers showed otherwise: 275-303 MB was live, close to the 274 MB pool plus 20 MB of static data. Two things
filled the rest of the heap:

- G1 rounds an array above half a region up to whole regions, which wasted 52-62 MB and fragmented the remainder.
- Four partial aggregations held 85-129 MB, although they can flush at any time.

A worker had 340-487 full collections and paused for 100-143 s. Three concurrent shuffle queries on two workers compared
the remedies:

| Collector and pool | Full collections | Total pause, s | Slowest query, s |
| --- | --- | --- | --- |
| G1, 274 MB | 23 | 5.9 | 17.9 |
| G1, 180 MB | 3 | 3.0 | 15.6 |
| Parallel, 180 MB | 43 | 3.5 | 13.7 |
| Parallel, 250 MB, 128 MB young generation | 62 | 6.0 | 16.6 |

Regions of 4 MB were worse than 1 MB in two more pairs of runs (29 and 31 full collections against 23 and 15). We kept G1,
whose pauses stay short on large heaps too. The pool is now 183 MB of such a heap, an aggregation's working set is a sixth
of the pool per core, and the store's chunks, pages, replica pieces and S3 parts stay below the humongous size.

## A deadlock on memory

A window query over 50 million rows failed after six minutes. Its sort had filled the pool and stopped being revocable in
the final merge, and the window operator after it waited for that memory, five times for 60 s. A revocable reservation now
leaves as much memory as it holds, and the wait is 10 s.

## Too few tasks

With one task per 64 MB, the run survived but did not keep up: 57 statements were unfinished at the end. Workers used
about 1.5 of 4 cores, because their four tasks mostly waited for S3. Each client also stayed on one Garage node, so one of
the three received 1% of the requests. With one task per 24 MB and the least busy endpoint, every statement finished
(p50 2.8 s, p95 18.1 s).

The AWS SDK cost 2.1-2.5 ms of CPU for a 200 KB range read, after 1,200 earlier reads. Signing each object's URL once and
calling the HTTP client directly costs 1.1 ms.

## A saturated disk

The disk was then 98% busy, with 360 MB/s written and 210 MB/s read. Checkpoints took 8-13 s and events became visible
after up to 42 s. Three changes followed:

- Direct I/O had forced every query's shuffle to the device and back, although it was deleted within seconds. Query
  segments now have a larger allowance of unsynced bytes.
- The lowest I/O priority did not help, because all threads share the device queue. A background replica now pauses
  when the peer's disk is slow. Fewer replicas exist at a worker's loss, so more tasks rerun.
- Garage's log showed cold stream state being read back with four requests per segment. A snapshot reference lists no
  holder, so the reader had never tried the local copy.

In the next run checkpoints took 3-5 s before the kill. After it they took 16-22 s, but the load average from other work
had passed 180, so we stopped the run. Its heap dumps showed 24-27 MB of segment indexes outside the pool: small shuffle
buffers and hundreds of partitions make many small blocks. Indexes are now accounted for, and limited to an eighth of the pool.

## A regression

| Commit | Load average | Statements finished | p50, s | Slowest visibility, s | Batch time against alone | Spilled, GB | Tasks rerun |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ff4cd95`, before the disk changes | 135-165 when sampled | 447 of 447 | 2.8 | 42.0 | 2.2 | 2.4 | 28 |
| `bd2fcd2`, after them | 80-160 when sampled | 404 of 438 | 37.8 | 13.0 | 4.2 | 6.6 | 169 |

All answers and counts were right in both. The streams improved and the queries got much worse. The second run shared
the machine with several test suites and included other changes, so the cause is not established. Candidates: that
contention; garbage collection (about 100 s of pauses per worker); indexes that now take pool memory from operators or
are read from disk again; and more reruns after the kill, because replication backs off. The two commits need
alternating runs on an idle machine.

We never ran that comparison. The code did have a matching flaw: an index beyond its share of the pool was read whole for
every request (`spilling-join.md`). It is fixed, and p95 is 3.6 s, but other changes landed in between.

## The profile on an idle machine

Shortened runs (70 s measured, no kill) on an idle 32-vCPU machine, one of each. Rates are sums over the machine.

| Configuration | p95: all; short, s | Freshness p99, s | Nightly: loaded; alone, s | Worker CPU, s | I/O threads, cores | Full collections | Spilled, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A: no disk cache, caches refill at once | 7.1; 0.88 | 8.8 | 47; 31 | 500 | 1.4 | 68 | 1,073 |
| B: disk cache, caches refill slowly | 6.5; 1.21 | 8.2 | 43; 29 | 481 | 1.0 | 31 | 563 |
| C: B, parallel collector, batch I/O yields to checkpoints | 5.5; 0.63 | 7.6 | 44; 24 | 411 | 0.4 | 162 | 693 |
| D: B, 1 GB of unsynced batch segments, no code cache flushing | 5.6; 0.89 | 8.1 | 44; 23 | 463 | 1.1 | 19 | 912 |

**The disk is the bottleneck in all four**: 98% busy at 370-390 MB/s written, of which Garage wrote 230-295, the workers
86-154 and the brokers 37. The workers used about 7 of their 16 cores. A nightly run writes about 1.7 GB, Garage syncs it three
times to the same disk, and runs follow each other, so the join takes whatever bandwidth is left. A checkpoint's PUTs and
the brokers' fsyncs wait in that queue. Lower latencies and a faster join therefore exclude each other on one disk.

We kept C. To save machine time each variant had two changes, so their gains are not separate.

- **The disk cache** was our first guess, and gained little here: Garage's CPU time stayed at 140 s, mostly for writes, and
  a short run is largely the two passes that fill the cache. Pages are 1 MiB because Garage reads and hashes that much
  for any range. Admission at the first request would have copied every nightly output, which is read once.
- **Slow refill.** The column cache transcoded chunks into memory that tasks took back at once, and every shuffle chunk
  passed through the segment cache and so into the old generation.
- **The collector.** G1 marked without interruption (329 cycles in two minutes). Its concurrent threads took 0.4 cores, and
  profiles showed 4% in the entry barriers of compiled methods, which each cycle arms. The parallel collector pauses 10% of the time against 7%,
  but uses less CPU. The local cluster chooses it up to 768 MB.
- **Wrong guess:** that those cycles made the JVM discard compiled code. Compiler threads took 0.75 cores with and without flushing.
- **Rejected:** D keeps batch shuffles in the page cache, which is memory beyond the worker's limit and is what stalls
  checkpoints on a slow disk.

The full run then had a p95 of 3.6 s, and its nightly join took 2.5 times its time alone, so it still fails. It also used 68 GB of disk:
Garage deletes a block about 10 minutes after its object, so all eight nightly outputs stay. Only smaller output, or a
disk of its own for the blob store, would change either. General-purpose compression of the shuffle was not tried again.

## The nightly join with a tenth of the memory

Scale 10, two workers of 4 cores, local tables, on a shared machine. Pools of 60 MB are about a tenth of the build side.
The ranges are of 6 warm runs, from 3 alternating cluster starts.

| | Pools of 3,400 MB: s; task CPU s | Pools of 60 MB: the same |
| --- | --- | --- |
| Before | 8.4-11.0; 34-40 | 20.3-24.9; 47-52 |
| Two batch tasks a worker, and the writer's copy | 8.7-10.5; 34-41 | 18.3-25.8; 42-47 |

The ratio of the medians is 2.1 both times, so the target of 2 is just missed. Nothing spills: the join runs as 560 small tasks,
which use about 2 of the 8 cores and otherwise wait for the disk.

A quarter of the samples were in the Parquet writer's string dictionary, whose probes read values scattered over the build
side. Copying a batch's strings first saves about 10% of the CPU in small pools, and nothing measurable in large ones.

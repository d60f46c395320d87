# CPU time outside the operators

## Problem

In the dense run of `b7dc8565`, tasks got 796 of the workers' 1,120 CPU-seconds. I/O threads took 114, network threads 68, garbage collection 62 and
the JIT compilers 54. A replaced worker was absent for 105 s and then still slow, and the reference run's queries used 22% more CPU time than in `20858241`.

All figures come from a 32-vCPU AMD EPYC virtual machine with a load average of 20 to 130. Equal work varied by 10 to 40% in CPU time, so we compare
shares of one profile, or variants that ran at the same time. Unless stated, each figure is one run.

## File reads

A row group was read ahead on an I/O thread: open, allocate and clear arrays, `pread` into the JDK's direct buffer, copy, close, and wake the task.
That cost about 0.4 ns per byte, of which the kernel's copy, the floor for any `read`, was 0.13. The arrays were 25% of all allocation.

| Option | Result |
| --- | --- |
| Map the files | No copy, but a page fault can block a task's thread, and every decoder would need memory segments. Not built |
| `pread` into the heap as a critical downcall, after `cachestat` | One copy, but a page under I/O counts as cached, and would stop every safepoint. Not built |
| **`preadv2` with `RWF_NOWAIT` on the task's thread, into a reused array** | The kernel guarantees not to wait. Its `iovec` cannot point into the heap, so there is a second copy, within the L2 cache |

`openat2` with `RESOLVE_CACHED` opens the file without I/O. A directory is used only after one such read has succeeded on an I/O thread, which
excludes network file systems. After a miss the scan reads 32 row groups ahead as before. The disk cache and shuffle segments use the same call.

In a dense run of 120 + 180 s, 97% of 82 GB were read this way. **I/O threads fell from 10.2% to 4.6% of the workers' CPU time,** and the task threads
spent about 1% on the kernel's copy. What remains is mostly writes. `page_cache_reads` disables it.

The disk cache's variant was first committed without a test of its own, and failed on every read. Only the fault tests on Garage reached it.

## Shuffle requests

A morsel of partitions has about 1 MB, and sent its own request to every holder. Two dense runs with different numbers of requests and bytes give 0.25 ms
of CPU time per request and 0.8 ns per byte. A one-core worker also idled until the replies came: q14 alone kept 88% of the cores busy.

A task now fetches about 4 MB of adjacent morsels together, and one such group ahead. A group returns nothing before it is complete, so after an overflow or
a loss its morsels are simply read alone. Streaming a group was rejected, because one hot partition would make its buffer unbounded.

| 4 one-core workers, scale 5, no copies, rounds 15 to 22 | q14 | q15 | Network threads | Requests of one worker, all rounds |
| --- | ---: | ---: | ---: | ---: |
| Without `shuffle_read_ahead` | 548 ms | 902 ms | 8.7 s | 7,675 |
| With it | 482 ms | 830 ms | 7.2 s | 5,508 |

In rounds 7 to 14, q14 took 620 and 576 ms, but q15 993 and 1,121 ms. Replies of 448 KB now bound the request count. A third of the network threads' time is
the kernel's, a fifth is message encoding and an eighth is copies. Larger replies were not tried, because they would delay short queries on slow links.

**Width multiplies this cost.** On 200 one-core machines, without groups, the analysts alone sent 812,785 requests of 3.8 KB on average. A stage of q11
took 865 ms for 117 ms of CPU time per task: each of five morsels asked 186 holders. It looked like serial round trips, but up to 64 were in flight.
The median wait of such stages was 263, 478 and 716 ms with about 3, 4 and 5 morsels. A morsel now has at
least 16 KB per holder, and a group 64 KB, so such a task asks each holder once. `WorkerServerTest` counts the requests; the gain was not measured at that width.

## The column cache as a source of garbage

One worker transcoded 5.3 GB into a cache of 1.2 GB in 170 s. That was 3% of its CPU time, and all of it died in the old generation. A column replaced
another that had two requests fewer, which random requests cause all the time. We replayed the column requests of 250 freight queries in a model,
in which a hit costs 0.15, a miss 0.65 and a fill 1.6:

| Margin over the victim's count | Hits | Filled, of requested bytes | Cost |
| --- | ---: | ---: | ---: |
| 2 | 42% | 2.9% | 0.488 |
| 4 | 41% | 1.3% | 0.463 |
| **2 + half of the count** | 41% | 0.9% | 0.457 |
| 2 + the count | 43% | 0.3% | 0.442 |

The last adapts too slowly to new data, by reasoning. Operators caused the rest of the churn, so new columns now leave 15% of the pool free, and a query's written
segments stay only in the page cache instead of taking a quarter of the pool. These three changes were not timed separately.

## The JIT compiler

A cold one-core worker spends about as long in C2 as in tasks for its first 50 queries. The longest compilations, 0.3 to 0.6 s of CPU time each,
were not kernels. They were methods such as `NodeAggregator.addRows` that run once per batch and inline many loops.

**The AOT cache of JDK 25 stores no profiles here.** With an incubator module, the JVM disables the archived module graph, and with it linked classes
and training data. Profiles would not save the compiler's time either.

Four one-core workers ran the 16 templates at scale 5 side by side, each with other options. Seconds; a cell lists every run:

| Options | First 3 rounds, elapsed | C2 in 11 rounds | Tasks in rounds 4 to 11 |
| --- | --- | --- | --- |
| Those before | 30.4; 36.1; 34.2 | 12.8; 16.1; 15.6 | 24.4; 25.3; 28.0 |
| Thresholds of a million | 34.8 | 5.7 | 34.2 |
| The JDK's invocation thresholds | 40.1 | 19.7 | 27.7 |
| No type speculation or profiled predicates (A) | 31.3 | 13.0 | 22.5 |
| No strip mining | 31.9 | 14.0 | 25.3 |
| No loop unswitching | 36.0 | 16.1 | 25.1 |
| `LoopOptsCount=12` | 30.7 | 14.6 | 25.5 |
| `LoopMaxUnroll=4` | 31.4 | 12.8 | 32.2 |
| `InlineSmallCode=1000` | 28.4 | 10.2 | 24.2 |
| A and `InlineSmallCode=1000` | 29.5 | 10.7 | 24.4 |
| The same and `MaxInlineLevel=6` | 23.8 | 8.6 | 25.0 |
| A, `InlineSmallCode=600` and `FreqInlineSize=200` | 24.5 | 6.7 | 23.3 |

The last row looked like a clear gain. Repeated with newer kernels and the nightly join, it cut C2 from 15.4 to 8.9 s and the first three rounds from 37.2 to 33.8 s,
but warm tasks took 28.1 s instead of 25.7. An [earlier attempt](dense-run.md#what-failed) had lost the same 9%. **So no option was adopted,** and first executions
remain slow. C2 still took 14% of q16's sixth to ninth executions at scale 68.

### Batch methods are not inlined

The options above limit inlining everywhere, including the helpers of a loop, which probably cost warm tasks their 9%. A compiler directive can name methods instead.
At its start a worker scans four jars for the methods that take a batch or a row count, about 700, and forbids C2 to inline them. That costs 0.6 CPU-seconds.

CPU-seconds of one cold one-core worker for 80 s of the query mix at scale 2, after its start. The variants ran at the same time, in three rounds:

| | C2 | Tasks | Process |
| --- | --- | --- | --- |
| Without `inlining_directives` | 10.3; 8.7; 8.7 | 16.8; 15.5; 15.4 | 31.4; 28.2; 28.2 |
| **With them** | 7.0; 6.3; 7.6 | 15.9; 15.0; 15.9 | 27.1; 25.1; 27.6 |
| With them, without `operator_times` | 6.5; 6.3; 7.2 | 16.5; 14.9; 15.6 | 27.1; 25.0; 27.0 |

At scale 68, within one cluster, C2 took 23.8 and 24.0 s without directives, 17.6 s if only methods with loops were named, and 15.9 s with all.
The effect on streams, whose batches are smaller, was not measured. `operator_times` costs less than the noise here, and 1% of a worker's profile at scale 68.

### The reference run's regression

Higher C2 thresholds had been chosen on one core and applied to all workers. On four cores the compiler has room, and the threads contend for the counters of
profiled code. Task CPU-seconds of serial rounds of the 16 templates, on 4 workers of 4 threads at scale 5:

| | Rounds 1-2 | 3-8 | 9-14 | q02 to q08 in rounds 23-30, ms |
| --- | ---: | ---: | ---: | ---: |
| `20858241` | 55.1 | 34.2 | 29.9 | 157 |
| High thresholds | 60.6 | 40.8 | 29.1 | 200 |
| The JDK's thresholds | 50.1 | 33.4 | 27.8 | 156 |
| **Those, but late on-stack replacement** | 44.1 | 34.1 | 27.1 | 150 |

Workers of one or two cores keep the high thresholds. With the thresholds restored no other regression was visible, and with the later kernels the three
periods took 47.7, 29.8 and 23.2 s. These are serial queries: the mixed run and its p99 were not repeated.

## A lost worker

**Its tasks are divided.** A query's pending task becomes up to 8 tasks, and `AddCommits` carries the new task count, so waiting readers continue.
A task whose output a running consumer may have read stays whole: that reader would have to skip the pieces while others read them. Durable jobs keep
their saved layouts. `QuerySchedulerTest` and the simulation cover this; its gain was not timed. With it and the grouped reads, three sessions ran q09 to q16 at scale 5
through 10 kills of a worker. All 549 answers equalled those without a fault, and 189 of 6,945 tasks were retried.

**Its replacement replays samples.** The replay ran whole queries, cheapest first. In two dense runs it ended at its limit of 60 s after 196 of 206
and 175 of 195 queries, before the heavy ones. It now takes one query of each plan shape per round, and at most 200 ms per core of each. That replayed all shapes in 43 s.
A limit of 7 s of warm CPU time per core was added afterwards, and not timed.

Of the 16 s before a worker registers, 7.9 s touch the heap, which is slow in this virtual machine, 2.5 s load classes and 5.5 s run synthetic tasks.

## Result

CPU-seconds of the workers in one full dense run each. The later commit also has bucketed copies and faster kernels, but no grouped reads.

| | Tasks | I/O | Network | Collector | Compilers | Share of tasks | Join's slowdown |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `b7dc8565` | 796 | 114 | 68 | 62 | 54 | 71% | 2.03 |
| `68e5e213` | 761 | 93 | 39 | 26 | 59 | 76% | 1.46 |

**The target of 85% is missed.** The second run wrote the join's output 26 times instead of 10, and 9 GB of copies, and a quarter of its table reads went
through I/O threads. Writing a table costs those threads about 5% of the join's time, mostly in the kernel. Direct writes might halve that, but the next query
would read from the disk. The compilers' share needs precompiled code, which JDK 25 cannot store.

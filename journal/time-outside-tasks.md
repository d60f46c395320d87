# CPU time outside tasks, on separate machines

## Questions

Written before the trial's machines started.

1. Tasks get half of the workers' busy time in [the trial](trial-runs.md). Which code takes the rest: disk reads, checksums, copies, the S3 client, shuffles or the compiler?
2. Which statements read from peers, although every shard has two replicas?
3. Does a cluster now recover from a cold start under load, and what does each change gain on the same machines and arrivals?

One machine cannot answer these, because its loopback and its page cache cost almost nothing.

## Method

[The fifth to eighth trial runs](trial-runs.md#four-runs-on-the-same-machines), on the same 8 workers. async-profiler 4.1 sampled one worker at a time every 5 ms, with kernel stacks, for 60 to 90 s.
It slows that worker, and the machines' speeds differ by about 2 times, so only the shares within one profile count. Each figure is from one run.

## The machines' limits

A C program on two idle workers. CPU time in ns per byte: of the process for the disk, and of the whole machine for TCP, which includes the tunnel.

| Request | 32 KiB | 128 KiB | 336 KiB | 1 MiB | 4 MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Open, direct read, close | 1.1 | 0.31 | 0.14 | 0.08 | 0.04 |
| The same into a huge page | 1.05 | 0.26 | 0.11 | 0.04 | 0.02 |

| TCP | A stream | Round trips of 512 KiB | Of 64 KiB | Of 4 KiB |
| --- | ---: | ---: | ---: | ---: |
| Sender; receiver | 3.8; 4.3 | 3.5; 5.2 | 6.3; 8.7 | 85; 66 |

So a disk request costs 33 µs, and **a round trip costs 0.3 ms on each side, as much as 75 KB.** Bytes on the network cost 8 ns, not the 21 measured on earlier machines.

## Where the time went

| Suspect | Finding |
| --- | --- |
| Disk reads, checksums and copies | Not the cause. On a warm idle cluster, q16 read 8.6 GB for 3.8 to 4.2 CPU-seconds of file threads, beside 22 to 26 in tasks. That is 0.46 ns per byte: 0.25 for the read and the opening, 0.13 for the copy and 0.09 for the checksum |
| **The eviction of deleted files** | **3.4 s of a profile of 70 s.** Streams delete files after every checkpoint. Each deletion visited every entry of the memory cache, under the lock that all scans need. The counter of the file threads had included it |
| **Full collections** | 14 to 19 per worker in 9 minutes, of 0.45 s each. All that we logged were `System.gc()` by `HeapGuard`, with 1.3 GB of 2.5 live. Arrays of 4 MB and more had taken G1's reserve, an evacuation failed, and its garbage counted as old |
| Derived entries | 1.1 s of 80. With thousands of filtered copies per worker, each build and deletion visited all of them |
| Reads from peers | Of the 16 templates, only stages by key range read from peers: q11 with 620 to 780 MB per execution, and q15 without projections with 5.7 GB. Since [ranges are charged for that](remaining-work.md#key-ranges), 1.4 to 1.9% of the reads come from peers, or 3.4% with a worker that is being refilled |
| The S3 client | MD5 takes 0.6 s of 80, SHA-256 0.2 and the SDK's pipeline 0.8 |
| Message encoding | Jackson takes 0.6 to 1.0 s of a profile |
| The compiler | 17 to 18% of a core in the first 90 s, 7% in the fifth minute and 4% in the twelfth. By the fourth minute, 6% of the tasks' Java time was in code that C2 had not compiled |
| The tunnel | 10 to 15% of a core. A worker sends 550 to 650 packets a second. By the costs above, bytes explain two thirds of that time, and small packets the rest |

## Changes

| Change | Its own gain |
| --- | --- |
| The memory cache indexes its entries by location | The eviction no longer appears in a profile: 3.4 s of 70 to under 0.1 |
| `-XX:G1ReservePercent=25` | The table below |
| Derived entries are indexed by their source file, and their bytes are a running sum | At most the 1.1 s of 80 above; not profiled again |
| A worker that fills most of its shards receives at the idle rate, from up to 16 sources | A refill under load ran at 20 to 38 MB/s; its limit was 8. It is now bound by round trips to its 7 busy sources |

Two workers each ran with other options in one run of 10 minutes:

| Options | Full collections | Failed evacuations | All pauses, s |
| --- | --- | --- | --- |
| Those before | 8; 14 | 68; 78 | 11.4; 13.2 |
| `MaxNewSize=256m` | 2; 0 | 0; 0 | 13.0; 12.6 |
| **`G1ReservePercent=25`** | 2; 0 | 11; 13 | 10.5; 9.1 |
| `MaxNewSize=256m` and regions of 16 MB; the second worker was killed | 4 | 0 | 14.6 |
| The serial collector with 400 MB of young generation, in 9 minutes of the run before | 26; 31, against G1's 14 to 19 | | 22.4; 22.4, against 13.9 to 16.8 |

## Wrong guesses, and what was left

- We expected the file threads' 13% to be the read path, and planned huge pages for its buffers. They would save 0.03 ns per byte, or 0.2% of a core.
- We expected profiled code in the libraries to be worth a compiler directive. After four minutes it was about 3% of a core in all threads together.
- We blamed the nightly output for 12 to 15 GB of writes to the caches. Writers forwarded only 1.3 to 1.7 GB in those runs, which includes the streams' files. The rest were projections, refills, and the 3 to 6 GB that the benchmark's own check of each output reads.
- Whole replicas of shuffles had already fallen from 5 GB to 0.1 GB, with the queued large jobs that caused them.
- The JVM unloads compiled methods that were not entered for 350 to 1,500 s, and earlier while it still compiles much. `-XX:NmethodSweepActivity=0` would stop that; it was not tried.
- `HeapGuard` still forces a collection when garbage fills the old generation. Waiting for the next young collection would avoid the remaining ones, but thins its margin against real exhaustion.
- Nothing else outside tasks and the tunnel exceeds 1% of a core. Fewer packets are the next step: a transfer of 32 KB or more needs two to four signals, and a stream block three messages.

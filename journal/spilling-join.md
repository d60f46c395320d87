# A join of ten times the memory beside the views

`bench scenario spilling-join` on separate virtual machines. Each row is a single run, and a p99 is the slowest of 3 to 45
checkpoints. Only the last section used code newer than `6420d16`.

## The run on 16 workers

```sh
bin/crossdock bench scenario spilling-join --url ... --bootstrap-servers ... --seed 2 --disk-mib-per-second 40 \
  --partitions 16 --source-parallelism 16 --view-option parallelism=42 \
  --warmup-seconds 15 --baseline-seconds 25 --measured-seconds 130
```

One run on 22 virtual machines: 16 workers of 2 cores with a 384 MB heap, a 64 MB pool and a disk capped at 40 MiB/s and
1,000 IOPS; one master, one broker, three Garage nodes and the driver. The three views have 2,016 channels and take 50,000
events/s. Each side of the join is 10 GiB, ten times the sum of the pools. The join took 141, and it and the views were right.

| Measure | Target | Measured |
| --- | --- | --- |
| Checkpoints that time out | None | None |
| Checkpoint p99: without the join; with it | At most 2 times | 3.4; 4.4 |
| Growth of the lag during the join | None | 0.0 |
| The join's share of the remaining write bandwidth, with replicas | At least 70% | **Missed**: 45% over the whole join. In a shorter run, 93% while it wrote its shuffle |
| Largest use of a pool | At most 110%, its overdraft | 101%; no worker failed |

With the four disk defences disabled, a checkpoint timed out after 20 s and the stream job restarted. With only
`direct_io` disabled, events took up to 39.5 to become visible; with only `disk_gate`, checkpoint p99 was 2.3 times that without the join.

## The defences

The first row had 55 s beside the join. The others had 34 s, all while the join wrote its shuffle, and then cancelled it.

| Disabled | Checkpoint p99 without; with the join, s | Slowest visibility, s | Join; replicas, MiB/s a worker |
| --- | --- | --- | --- |
| None | 4.2; 5.7 | 10.6 | 32.2; 5.1 |
| All four | A checkpoint timed out after 20 s and the stream job restarted. We stopped the run without a report | | |
| `direct_io` | 3.7; not valid, see below | 39.5 | 53.5; 11.1, into the page cache |
| `disk_gate` | 3.2; 7.3 | 13.5 | 37.2; 2.4 |
| `replica_pacing` | 3.5; 4.0 | 8.1 | 31.0; 7.7 |
| `io_priority` | 3.4; 3.7 | 7.3 | 36.9; 2.3 |

- Direct I/O matters most. Without it an fsync waits for the writeback of the join's dirty pages.
- The gate is new. Direct writes alone still fill the device queue, and each serial request of an fsync waits behind them.
- Replica pacing gives checkpoints nothing here. It moves a little bandwidth from replicas to the join.
- I/O priority shows no gain, and the join wrote faster without it: 32 threads were never all busy. It stays for the
  large run, where checkpoints and batch jobs also share the blob store (`small-workers.md`).

The run without direct I/O first passed the p99 check: the stalled checkpoint had not ended when sampling stopped. The
scenario now counts it.

## The join itself did not finish

With all defences on, the join was unfinished after 120 s, of which its writes need about 40. We found two causes by
calculation, not by a profile:

- The planner chose partitions that fit in memory, about 5,400, and a producer has a buffer of 2 MB: 6 rows a block.
- The indexes of so many blocks exceeded their share of the pool, and each read then loaded a whole index of several MB.

The partition count is now bounded by the memory per core (1,024 here), the buffer may double, and a read loads only the
index pages that it needs. The join then took 141 s. The gains of these changes were not separated.

## Still missed

Averaged over all 2 s intervals in which it wrote anything, the finished join used 45% of the write bandwidth, against 93% to
98% while it wrote its shuffle. The other 100 s are its read phase, whose reads the scenario does not count, and which moved
about 12 MiB/s a worker. We suspect blocks of 4 KB under the IOPS cap, and that a pool of 64 MB ran one batch task at a
time. It now runs two; that was not measured here. Merging a task's blocks by partition before they are written is the
next thing to try.

The views held 3.3 million groups at the end, about 0.9 GB at 280 bytes each, against 0.5 GB of pool before streams must evict. We did not
record how many ranges were evicted and loaded again.

## Reading ahead did not help

The device counters confirmed the suspicion: late in the join a disk served 1,000 reads a second, its cap, at 6 MB/s. Commit `7e5e09d0` made the
first small read of a chunk load all its 192 KiB into the page cache, for the tasks of the adjacent partitions. Single runs on 8 workers with the same caps and
25,000 events/s, at the default parallelism:

| Pool; sampled time | Read-ahead | Join, s | Share of the write bandwidth | Checkpoint p99 without; with the join, s |
| --- | --- | ---: | ---: | --- |
| 135 MB; 80 s | Off | 135 | 77% | 2.6; 5.6, while deletions overloaded the blob store |
| | On | 128 | 77% | 5.2; 13.7, likewise |
| | On | 133 | 81% | 1.7; 1.9 |
| 90 MB; 60 s | Off | 123 | 95% | 2.0; 3.8 |
| | On | 130 | 91% | 1.6; 2.5 |

It gained nothing and was removed. These kernels already read up to 8 MiB ahead, and the reads for replicas load the page cache too.
The shares cover only the sampled start of each join, so they do not replace the 45% of a whole one.

One further run took 61 s because shuffle compression reduced the generated values, which ascended in equal steps, to about a third. They are now scrambled.
The runs with 135 MB precede that change, but wrote their full size.

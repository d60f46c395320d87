# From 20 to 200 workers

[The first runs](separate-machines.md) had a p95 of 16 s on 20 workers, and three untested explanations. The hardware and
the final figures are in [scaling-runs.md](scaling-runs.md). Every figure here is from one run.

## An oracle that does not grow

DuckDB needs about 2.7 CPU-seconds for a query of the mix at scale 5. At ten times that, a run's answers would take
longer than the run, with the cluster idle, and the driver would hold all the data.

| Option | Outcome |
| --- | --- |
| Generate slices on many machines, with DuckDB over all of them | Not built: the oracle's cost stays |
| Repeat each row in one `INSERT` | Not built: the copies would sort next to each other and compress to nothing |
| **The cluster writes each part to its own files, and a merge query derives the answer from the first part's** | Chosen. Ten parts loaded in 94 s |

`HistoryPartsTest` compares the merge queries with DuckDB on all parts. The parts are easier than real data in two ways:
the groups of q16 do not grow, and q07 can skip all parts but one.

## Changes made from reading the code

These were not measured one by one, so their gains are unknown.

| Cost at 1,000 workers, calculated | Change |
| --- | --- |
| Each change of membership sent the whole list to all: 80 MB a master | Send the difference |
| 2,000 segment references to each of 1,000 workers: 200 MB a stage | Compress the message once |
| The inline limit fell to 256 bytes a task, so a final step asked every worker, 9 at a time | 16 KB for a single reader; smaller first requests, up to 64 at a time |
| A shuffle of 96 MB made a million requests | At least 24 KB a request |
| Tasks spanned the splits of several workers, differently in each query, and idle workers took them at once | Cut at worker boundaries, and wait. The wait was first 300 ms, which is less than a read from the busy store |

Eighty worker processes of 256 MB ran on one machine at a load average near 100, without an `OutOfMemoryError` or a false
failure detection. Garage timed out and many queries did not finish. That run ended before its answers were checked.

## 20 workers

| Run, with a pool of 192 MB | p50 | p95 | Garage CPU |
| --- | ---: | ---: | ---: |
| No disk cache, first run on these workers | 9.1 | 41.9 | 75% |
| Disk cache, workers just restarted, 200,000 events/s, with a drain and a master loss too | 21.0 | Unfinished | 47% |
| The same workers, now warm, 400,000 events/s | 0.25 | 8.0 | 42% |

The second row was a surprise: less load on Garage, and worse latency. All 40 connections were busy from the cold start
onwards. Our unverified explanation is that 40 running queries evict the cache and spill, which keeps 40 queries running.
Admission does not consider the workers' memory.

The driver's single producer thread fell 10 s behind, so it now hands events to several. With 200 partitions it then
wrote a tenth of its rate, because 128 MB of buffers were 2.5 batches a partition.

## 200 workers

In the first run 17 statements did not finish, while the median worker was 43% busy. We expected small shuffle blocks or
the master. `system.tasks` showed instead that a few workers held tasks for 10 s that had 30 to 60 ms of CPU time. They ran
the streams and had almost no idle time, although stream tasks accounted for under a tenth of a core: the rest was Kafka
reads, uploads, the JIT compiler, the network and stolen time. At 200 workers nearly every query touches one of the eight.

| Run | p50 | p95 | Unfinished | Tasks repeated |
| --- | ---: | ---: | ---: | ---: |
| Queries on all workers | 9.3 | Unfinished | 17 | 810 |
| No queries on the workers that run streams | 1.7 | 15.8 | 0 | 118 |

This is not a clean comparison. The first run also had a drain and eight new workers. In the second, the workers were
warmer, and the brokers took a third less than the full rate for half of the run. The defence
`stream_worker_reservation` turns the rule off for a better one. Spreading the streams over all workers is the other
remedy. It was run only without queries, and each key group then writes its own blobs at each checkpoint.

Afterwards, thread dumps showed nearly every sampled worker in an upload of the nightly table. Ten times the Garage nodes
gave 4 to 6 times the nightly join's throughput.

Two further runs are void, because each was started before the previous one had ended: the first wide stream, and the
only run under load without the disk cache. The run with a drain and no kill overlapped the former's producer.

## Pulled against pushed shuffle

Only pulling is built, so this trade-off is not settled. No sample showed small blocks as the limit, and the time went to the
two causes above. Pushing would still send one message per producer task and consuming worker. It would save the separate
replica, which is half of the shuffle's bytes, and would fix the placement before the sizes are known.

## Next

1,000 nodes were not run: 200 workers did not pass every check, and the blob store would have decided the result. Before
that run:

- Limit the concurrent uploads of batch jobs across the cluster, by the store's latency.
- Start a speculative attempt for a slow task, and read a cache miss from the worker that has the file.
- Limit the running queries by the workers' memory.
- Run producers on several machines. One driver and three brokers cannot supply 2 million events/s.

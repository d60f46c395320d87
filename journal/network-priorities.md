# Priorities on the network between workers

Unless stated otherwise, figures are from 8 workers of 4 cores on separate virtual machines, with the freight history at scale 10. A node
reaches 140-200 MB/s at a round trip of 3 ms. Its traffic passes a tunnel that takes about 14 ns of CPU per byte, on both ends together, ahead
of any task. Machines differ by up to a factor of 2. Each table compares settings that were switched in the same running processes, in 3
alternating rounds; figures of different tables are not comparable. Answers were checked only in the runs of the whole mix.

## Problem

In 90 s of the analysts' mix alone, query tasks computed for 121 s and waited 175 s for shuffle input. They received 5.2 GB, and replicas
added 4.0 GB that nothing read. Beside the nightly join, replicas were 6.7 GB of 14.2 GB. Lanes ordered the messages of one connection, but
a node had up to 32 MB requested over all connections, and that backlog waited in FIFO queues below us.

Beside the nightly join, the larger wait was for scans of uncached data (410 s against 120 s), which this entry does not address.

## Replicas of queries

A query's output now waits 1.5 s for its disk write and 1.5 s more for its replica, instead of 0.5 s for both. By itself, that took q15 from
1,534 to 1,197 ms. It did nothing for q14 (539 and 575 ms), which already ended before most replicas. The price is that a worker loss reruns that
worker's tasks of the last 3 s. Batch jobs keep 0.5 s.

## First design: the receiver grants every large message

A sender offers a message, the receiver grants it from a node-wide window, and the sender passes it through its own window. We rejected
reserving the window when a request is sent, because a request that waits for a disk or the blob store would hold it.

| Median, ms | q14 | q15 |
| --- | ---: | ---: |
| No windows | 446 | 1,012 |
| 2 MiB | 699 | 1,427 |
| 4 MiB | 561 | 1,157 |
| No windows, second series | 436 | 983 |
| 8 MiB | 544 | 1,037 |
| 64 MB, never full | 524 | 1,034 |

We had guessed that prefetching hides the extra round trip, and that 2 MiB is ample for a bandwidth-delay product of 0.5 MB. Both were wrong:
even a window that is never full cost q14 a fifth. A reader has one page in flight per source, and each signal waits for an event loop on busy cores.

## Chosen: grants for batch and bulk traffic only

Queries pass only the sender's window, which adds no round trip.

| ms | q14, median | q15, median | Concurrent q02, p95 |
| --- | ---: | ---: | ---: |
| No windows | 341 | 876 | 66 |
| At least 2 MiB | 398 | 985 | 48 |
| **At least 4 MiB** | 359 | 864 | 54 |
| At least 8 MiB | 358 | 892 | 59 |

Beside the nightly join, which the blob store limits, the windows cost 6-8% at the median and gained little: q14 had a median and p95 of 394 and 565 ms
with them and 370 and 592 ms without; q15 906 and 1,269 against 836 and 1,534 ms. The join took 35-45 s in all settings.

They matter once the link is the limit. Here it is capped at 400 Mbit/s, and q15 runs back to back as a batch job:

| ms | q14 alone, median | q14 beside batch, median | q02 beside both, median; p95 | Batch job, median |
| --- | ---: | ---: | ---: | ---: |
| No windows | 907 | 2,597 | 107; 361 | 3,956 |
| **At least 4 MiB** | 991 | 1,260 | 58; 165 | 5,219 |
| At least 1 MiB | | 1,530 | 44; 101 | 6,138 |

On that link, a short query still waits behind the window of a heavy one: its lane is first in our queues but not in the kernel's.

Bulk transfers also yield while a query only computes, because their bytes take its cores. That rule is part of the last table, and its own
gain was not measured. The growth of the window beyond its minimum has only a unit test, as no link here is fast enough.

## The whole mix

One run each, with every answer checked. The second and third also have the shared disk cache and the blob store's priorities.

| p95, s | All queries | Short | Heavy | Replica bytes |
| --- | ---: | ---: | ---: | ---: |
| Analysts alone, before; 15 s of warm-up | 0.84 | 0.30 | 2.6 | 4.0 GB |
| Analysts alone, with compression, the replica delay and the windows; 60 s of warm-up | 0.47 | 0.22 | 1.2 | 0 |
| The same beside the nightly join and the streams, with warmer caches | 1.10 | 0.07 | 1.5 | 1.1 GB |

The last p95 is that of the queries on live views, which waited for the blob store. So did the join, which took 2.9 times its time alone.

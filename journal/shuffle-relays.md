# Relays for small shuffles

## Problem

On [200 machines](wide-run.md), a stage that read 190 producers took 340 to 760 ms for 25 to 115 ms of CPU time per task. A request cost 0.5 to 0.8 ms
there, so asking each producer once is already 100 to 150 ms. The scheduler therefore gave each consumer 24 KB per producer, or 4.5 MB, which is another 115 ms
of work while most workers idle. Both terms grow with the number of workers.

## Options

| Option | Requests per worker, of N | Against |
| --- | --- | --- |
| Fewer consumers | N for each consumer | This was the rule, and is the second term |
| [Pushing](pushed-shuffle.md) | N | It only removes the request's half of each round trip |
| A further stage that merges a slice of the producers | 2 sqrt(N) | It decodes and encodes each row again, waits for its slowest task, and is chosen from estimates. Not built |
| **Relays** | 2 sqrt(N) | Each byte crosses the network twice |

The workers form a square grid, in the order of their names. Tasks with adjacent partitions run in one row. Each worker of that row fetches the row's partitions
from a fixed share of the holders, and answers each task for all of them at once. A broadcast reaches each row once in the same way, and a gather uses the reader's row.

A relay is a cache of frames for one second, and the master does not track it. All copies of a segment have the same frames, so after any failure, or 400 ms
plus 64 ms per MiB, a reader continues at the holder. A slice above 2 MiB, a second attempt and a batch job are read directly.

A consumer now needs only 24 KB per relay, so a shuffle of 64 MB uses all 200 workers. The optimizer plans up to one partition per worker for it, instead of 64.
The floor for such a stage is 28 requests and two round trips, about 20 ms.

## Results

On 200 machines, under the mixed load, the stages that read a shuffle from about 190 producers took 83 to 192 ms after their last producer (medians of q10, q11, q13, q15
and q16), for 6 to 10 ms of CPU time per task. A query sent 1,300 requests on average, against 4,500 before and 1,800 in `20858241`. Ten of 445,000 requests fell back
from a relay, but 1,680 did while the JVMs were cold. That run had the changes below too.

Relays alone were timed on 50 machines with a quarter of the data. Three masters with different flags ran the same 150 queries in turn, one at a time:

| Mean; p95, ms | First set | With a busy loop on 4 workers |
| --- | ---: | ---: |
| Direct reads | 81; 239 | 75; 255 |
| Relays | 89; 264 | 82; 255 |
| Relays and [straggler avoidance](wide-run.md#stragglers) | 81; 252 | 88; 240 |

**At 50 workers they gain nothing.** Queries without a shuffle differed between the masters by as much, up to 11 ms. The threshold was a guess of 32 workers,
and is now 64. The crossover is not measured.

## Other changes for wide stages

None was timed by itself.

| Change | Reason |
| --- | --- |
| The cost of a small broadcast table counts a quarter on several hosts | Workers cache its hash table. On 200 workers, q09 was planned as a shuffle of 93 million rows |
| Batches of commits decrease by a factor of a twelfth of the workers, not of two | The last ten producers caused five messages to every consumer |
| A job of under a second ends its wide stages with its release | One message per stage and worker less, which preceded the next stage's start |
| An inline broadcast is limited to 4 MiB for all workers | 256 KB for each of 200 were 50 MB from one master |
| A wide query probes its workers only after a tick without progress | It sent up to 200 probes in every other tick |
| Masters remember the owners of splits | Rendezvous hashing costs splits times workers: 18 million hashes for a scan on 1,000 |

## Connections

A query's shuffle now involves about 3 sqrt(N) fixed peers of a worker. Batch jobs and large shuffles still connect every pair, and connections are never closed,
so the bound remains two per peer. A limit below that would make each group of partitions reconnect.

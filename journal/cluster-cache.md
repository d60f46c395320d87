# The workers' disks as one cache

## Problem

On 32 workers, half of the queries did not finish for three minutes after the cluster had written 11 GB of history, which the
blob store can send in 13 to 20 s. The disk cache fetched each byte twice, concurrent queries repeated each other's reads, a stolen
task read the blob store again, and a restart emptied the cache.

## Setup and roofline

8 workers of 4 cores and 12 GB and 3 Garage nodes, each on its own virtual machine, with the freight history at scale 10. Unless stated
otherwise, a row is one run of the same 117 queries in 60 s (143 in 75 s with a kill), with every answer checked. Warm runs repeat the queries.
Times are seconds. Templates that a change cannot affect moved by up to 25% between runs, so smaller differences mean nothing.

The queries need about 2.2 GB. The store sends 300 MB/s, so empty caches cost at least 7 s. A lost worker's share is 0.28 GB: 1 s of
an idle store, but beside the nightly join a query's GET waited 2.2 s for admission and took 0.5 s more.

## Results

| State | p95 | Against warm | Bytes from the store | With the partition cache: p95, against warm |
| --- | ---: | ---: | ---: | --- |
| Warm | 1.12 | | 0 | 0.28 |
| First minute after the cluster wrote the history | 1.86 | 1.7 | 0 | |
| First minute after a restart of workers and master | 2.00 | 1.8 | 0 | 2.67, 9.7 |
| The minute from about 20 s after the restarted workers joined the same master | | | | 0.86, 3.1 |
| Empty caches, first minute | | | 2.2 GB | 2.08, 7.6 |
| Empty caches, second minute (other queries) | 0.50 | | | |
| A worker is killed at 6 s, and an empty one starts 30 s later | 1.21 | 1.1 | 0 | |
| Workers of 768 MB | 1.99 | 1.8 | 0 | |

**The partition cache cut the warm p95 to a quarter, and the first minute after a restart is no longer within twice that.** The disks are not
the cause: that minute uses 80 to 115 more CPU-seconds, and the first q14 and q15, which refill the partition cache, take 2 to 9 s. Keeping
those partitions on disk is untried.

Beside the nightly join and the streams, the master's job times had a p95 of 0.34 to 0.53 in each 30 s before a kill, and of 0.37 to 0.51 in
each 30 s after it, including the replacement's arrival. That run's producer did not finish in time, only 120,000 of 400,000 events/s became visible, and its answers were not checked.

## Options

| Choice | Chosen | Alternative |
| --- | --- | --- |
| A second owner on disk; with the kill | p50 0.043, short p95 0.060, nothing from the store | Without (and with two waves): 0.110, 0.219, 272 MB |
| Write-through; first minute | Slowest query 5.3, short p95 0.21 | Empty caches: 7.2 to 9.1, and 1.07 to 1.49 |
| Persistence; first minute | Slowest query 5.1, short p95 0.52 | The same empty caches |
| One wave of tasks of at least 250,000 rows | 4,521 tasks, p50 0.040 | Two waves of 100,000: 7,790 tasks, p50 0.059 |
| Gaps of up to 128 KiB in one GET | 2,216 MB, p95 2.08 | None: 2,214 MB, 2.11. 512 KiB, on an earlier build: 2,282 MB |
| Admission by demand; 6 queries/s on empty workers of 768 MB | p50 0.49, p95 11.8, slowest 16.7, short p95 2.1, 349 MB spilled | Without: 1.11, 12.8, 28.8, 4.2, 835 MB |
| The same, second pair of runs | 0.43, 8.6, 13.2, 1.5, 47 MB | Without: 0.86, 11.8, 25.1, 2.4, 766 MB |
| 3 s of synthetic tasks at a worker's start; first minute | p95 2.00, short p95 0.52 | Without: 3.21 and 3.21 |
| A replay of recent queries on the replacement | p95 1.21, slowest short query 0.12 | Without either warm-up: 2.53 and 3.71 |
| Moving splits to their second owner | p95 0.32 and 1.12 on two builds | Without: 0.27 and 1.34 |

Balancing shows no gain on 8 workers. It stays on because the excess grows with the cluster: with 100 splits on each of 32 workers, hashing is
expected to give the fullest 21% more than the mean, and `TaskSizerTest` finds under 7% after moving under 5% of the splits.

Peer reads and shared fetches have no switch, so they were not measured alone. These options were rejected by calculation:

- **Sections of 64 to 256 MB.** A day of history is 25 to 100 MB here, so a one-day query would use one or two workers. A section is a split instead,
  whose size follows the table's.
- **Pages of 1 MiB.** A column chunk is about 200 KB, so such a page mostly holds other columns.
- **Writing every file through.** The nightly join would add 1.7 GB of network traffic and twice that of disk writes to each run, for a table that is read once.
- **Pushing copies.** The receiver pulls instead, so it alone paces its traffic, and one mechanism serves new files, second copies and replacements.
- **Syncing for a power loss.** A page's checksum covers its object and position, so an unordered write is only a miss.

## What failed

- Beside the streams, a replacement replayed only the 50 cheapest of 256 queries in its 20 s. Queries on views asked a saturated store for deletion
  vectors that no longer existed, five times each. Replays now omit the vectors and run four at a time for up to 60 s: all 256 took 42 s.
- With 768 MB, admission also delays medium queries: in the overload above, q10's median was 6.4 with it and 1.6 without.
- Key ranges are still placed by index, so the loss of a worker shifts them. They then read from peers and not from the store.

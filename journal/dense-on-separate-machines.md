# The dense run on separate machines

## Question

The local dense run reads its files from the page cache, and its shuffles never leave the machine. Does its p95 stay within twice
the local one when the history is in Garage, and each worker has its own disk, page cache and network link?

## Method

Eight virtual machines of 2 cores, 8 GB of RAM, a heap of 6 GB and 24 GB of free disk; 3 masters, one broker and 26 Garage nodes of one core. Their traffic passes tunnels that took about
15% of a worker's CPU time. The history was 8 parts of scale 34 (80 GB), because no machine could hold scale 272 for DuckDB. Loading took 10 minutes.
`bench mixed --preset dense --seed 31` then started without copies, and with only what the load had left in the disk caches.

## Result

**The target is missed by far.** Both runs were stopped once that was clear, so they have no report and their answers were not checked.

| | `08d80972` | `3c1bb789` |
| --- | ---: | ---: |
| Queries finished after 120; 240; 360 s, of about 65; 130; 200 | 27; 46; 66 | 45; 113; 198 |
| Stopped after | 510 s | 430 s |
| The first nightly join | Running after 234 s | 98 of 136 tasks after 437 s |

In the first run:

- The disk cache was a quarter of the free space, 6 GB per worker for 10 GB of history. Workers fetched 82 GB in 510 s.
- Garage delivered about 200 MB/s in all, so reading the history once takes longer than the warm-up of 300 s.
- Admission kept short queries with 300 MB of uncached data waiting for 165 s behind two heavy ones, until all 40 connections were taken.

The second run had a cache that grows into the free space, admission that lets small demands pass, and copy builds that wait for cache fills. They were not measured separately.
It nearly kept up with the arrivals, but not with the heavy queries. From `system.jobs`, for the queries that arrived after the warm-up:

| Class | Arrived | Unfinished | Median of the finished, s | Slowest, s |
| --- | ---: | ---: | ---: | ---: |
| Short | 42 | 1 | 0.59 | 59 |
| Medium | 26 | 5 | 8.9 | 60 |
| Heavy | 7 | 7 | | Over 124 |

Four of the 11 earlier heavy queries had finished, in a median of 161 s. Workers had read 394 GB from their disk caches after 380 s, with about 1 GB of page cache each, and had built only 5 GB of derived data.
The local result depends on complete copies. Whether these machines reach it after a much longer warm-up is not known.

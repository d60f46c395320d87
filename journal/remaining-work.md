# The job with the least remaining work runs first

## Problem

The [trial from a new load](trial-runs.md#from-a-new-load-again-e48a7434) did not drain. q11 took 89 s for 0.5 CPU-seconds per core, and 13 to 21 queries were queued.

We first suspected the file threads, the network and the task slots, which have no order between queries. **That guess was wrong.** In the measured 300 s, query tasks waited for 25,462 s for a core,
for 979 s for shuffles and for 190 s for scans. There were three causes.

1. **The rules against starvation took 65% of the queries' time.** The oldest query got 25%, and the one furthest past its deadline 40%. Under a lasting load both are heavy queries.
   The other 35% was about 0.8 CPU-seconds per second, and the short and medium queries needed 0.95. So the medium ones queued without bound as well.
2. **Least attained time shares the cores between jobs of equal size,** so they all end together. It also runs the last stage of a long query last: q15's final stage of 1.2 CPU-seconds took 3.8 s.
3. **Admission kept small queries behind large ones.** The budget for uncached data counted files that the load had stored, and queued a lookup for 74 s. The memory estimates of q10 and of heavy queries
   have the same cap, so q10 waited for up to 178 s for heavy queries that got little CPU time.

## Options

| Option | Outcome |
| --- | --- |
| Run only two heavy queries at once | Not built. It needs a size threshold, and leaves the cores idle between stages. An order on the workers has the same effect without either |
| Order by the plan's rows | Not built. A row costs 7 ns in q14 and 42 ns in q11, so this cannot tell q14 from q16, which takes three times as long. Lookups and cached aggregates scan many rows at no cost |
| Each worker extrapolates from its own grants | Not built. A slow worker would keep a high estimate while the job waits only for it |
| **The master extrapolates from all claims, and tells the workers** | Chosen. A claim carries its attempt's CPU time. A message is sent when the estimate has changed by a factor of 1.4, at most every 100 ms, so a short query has none |

A job's rank is its latest estimate, or the CPU time that it has used since if that is more. Without an estimate that is the attained time, as before, and a job that overruns its estimate loses priority again.
The rank is at most 8 times the attained time, for a query that a limit ends early.

## Results

All figures are simulated. The [timed simulation](timed-simulation.md) now has the real `RunQueue` and `DemandQueue`, the freight templates with the trial's CPU times, a checkpoint of 0.6 s every 2 s
on a quarter of the workers, and the nightly join. Each row is 20 seeds of 600 s on 8 workers at 0.5 queries/s, in seconds. The first row is close to the trial after the restart, which had
a p50 of 0.54, a p95 of 13.8, and medians of 0.23, 5.3 and 13.4 for the three classes. The simulation has no budget for uncached data, so it omits that gain.

| Steady state | p95 | Short p95 | Medium p50; p95 | Heavy p50; p95 |
| --- | ---: | ---: | --- | --- |
| Before | 19.1 | 0.90 | 3.7; 19.8 | 13.0; 45 |
| Only: no wait for the memory of longer queries | 20.0 | 0.94 | 3.7; 22.4 | 13.2; 49 |
| And the estimates | 15.3 | 0.87 | 2.9; 16.0 | 11.3; 44 |
| And the overdue share goes to the shortest overdue job | 13.3 | 0.79 | 2.9; 11.2 | 11.4; 43 |
| That without the estimates | 17.0 | 0.85 | 3.7; 15.5 | 13.7; 56 |
| That with the earlier admission | 14.3 | 0.84 | 2.9; 13.1 | 11.3; 42 |
| **And both shares wait for 20 times the remaining work (kept)** | **11.8** | 0.52 | 2.5; 7.9 | 10.9; 43 |
| No share for the oldest job, and no such wait | 12.4 | 0.53 | 2.6; 9.3 | 11.5; 39 |
| No rule against starvation | 11.0 | 0.45 | 2.4; 6.7 | 10.5; 39 |

Without projections, q14 and q15 cost 3.5 times as much, and the load exceeds the capacity for all 600 s:

| Overload | p95 | Short p95 | Medium p50; p95 | Heavy p50; p95 |
| --- | ---: | ---: | --- | --- |
| Before | 179 | 2.1 | 22.8; 200 | 112; 281 |
| Only: no wait for the memory of longer queries | 151 | 2.4 | 29.4; 131 | 126; 308 |
| And the estimates | 124 | 1.7 | 13.8; 75 | 121; 302 |
| And the overdue share goes to the shortest overdue job | 105 | 1.4 | 9.0; 19 | 105; 335 |
| That without the estimates | 150 | 2.0 | 11.0; 35 | 150; 372 |
| That with the earlier admission | 139 | 1.4 | 10.3; 138 | 101; 297 |
| **And both shares wait for 20 times the remaining work (kept)** | 118 | 1.3 | 6.8; 23 | 118; 317 |
| No share for the oldest job, and no such wait | 61 | 0.8 | 5.2; 14 | 61; 459 |
| No rule against starvation | 47 | 0.5 | 3.0; 8.8 | 47; 445 |

The bound on the rank was 16 in all rows but the kept one; 4 and 256 differed by under 1% in p95. The nightly join took 36 to 38 s in every steady row, and 81 to 82 s in every overloaded one.

**The rules against starvation remain,** although they cost 7% of the steady p95 and more than double the overloaded one. [Clients in a closed loop](bugs/shorter-jobs-starved-older-ones.md)
otherwise starve a longer query for ever, and a starved query keeps its connection and memory.

**No order reaches 4 s at these costs.** The cores are about 70% busy with queries and streams, and the median heavy query takes 6 s alone. With half the CPU time per query, the
estimates lower p95 only from 4.8 to 4.5 s, because queries then seldom overlap.

## Two later changes

The tables above precede both.

**Workers do not subtract their own CPU time.** The first version did, and sent an estimate only when it had halved or doubled. With jobs of equal size, each worker then favored another one.
Five such jobs that arrive together would ideally end after 1, 2, 3, 4 and 5 times the time of one. Ranges over six seeds, and the steady p95 of ten seeds, which shows no difference beyond noise:

| Rank; change for a message | First job | Third job | p95 of the mix, s |
| --- | --- | --- | ---: |
| Decreases with the worker's CPU time; 2 | 1.4 to 2.9 | 3.1 to 4.2 | 10.8 |
| The same; 1.4 | 1.3 to 1.9 | 3.3 to 3.8 | 11.4 |
| Constant; 2 | 1.6 to 1.9 | 3.5 to 3.7 | 11.7 |
| **Constant; 1.4 (kept)** | 1.2 to 1.4 | 3.1 to 3.3 | 11.1 |

**Short queries have a credit of their own.** In the next trial from a new load, their p95 was 11 s while projections were built. By calculation, the builds took two thirds of the queries' time, and the overdue queries 65% of the rest.
A query's first 100 ms now precede both, within 15% of the other jobs' CPU time. Over four seeds without builds, the short queries' p95 fell from 1.24 to 0.67 s in the overload and from 0.59 to 0.46 s in the steady state.
The first version had no debt, so any small credit bought a whole quantum, and a flood of short queries took half of the time from a group with three times their weight.

## Real processes

Four workers of one core on a busy machine got five equal scans, 0.2 s apart, and later three of a fifth of the size. The versions alternated, and the new one preceded the two later changes. In seconds:

| Version | One alone | The five, sorted | The three smaller ones |
| --- | ---: | --- | --- |
| 75268793 | 3.7 | 14.1, 19.7, 19.9, 20.1, 20.3 | 3.8, 1.0, 1.0 |
| | 3.8 | 13.2, 17.9, 18.1, 18.3, 18.5 | 1.6, 1.0, 1.0 |
| | 5.0 | 20.4, 24.8, 24.9, 25.2, 25.4 | 6.5, 2.9, 2.6 |
| Remaining work | 3.6 | 5.6, 10.1, 12.4, 15.8, 18.5 | 1.1, 0.7, 0.9 |
| | 3.4 | 6.5, 10.6, 13.6, 15.6, 18.5 | 1.3, 0.9, 1.2 |
| | 3.2 | 5.2, 8.5, 11.4, 13.9, 15.8 | 0.8, 0.7, 0.8 |

We also suspected that long quanta of builds or of the nightly join delay queries on a worker of one core. In a mixed run at scale 4, samples found about 4 s of quanta beyond their first 15 ms,
and none longer than 0.32 s. The workers' tasks used 125 CPU-seconds under load in that run. Nothing was changed.

## The budget for uncached data is deleted

With it went the masters' records of the columns that queries have read, and the correction for loaded tables. Heavy queries on uncached data now share the blob store, whose queue defers
a job's requests by the bytes that it has read. Only [both budgets together](cluster-cache.md) had been measured, so the loss on a cluster that waits for its store is unknown.

## Key ranges

q11 ran as 16 key ranges, each of which read nearly all its row groups from peers. The optimizer compared only the repeated reads with the shuffle. It now also charges the ranges
for sending the scanned columns between machines, so a selective filter leads to a claimed scan and a small shuffle. On one machine the plans are unchanged.
Placing the ranges by the map is not possible, because a file's row groups are spread over all workers on purpose.

# A timed simulation of the scheduler

## Problem

On 200 one-core machines, the analysts' p95 was 8.5 s while the workers were 53% idle. The last worker of a heavy stage ended at 1.9 to 3.2 times the median one.
No test showed this: the fault simulation has no durations, and one machine has too few workers for a tail.

## Model

`TimedCluster` runs the real `QueryScheduler` with an injected clock and executor. Everything else is modelled:

| Part | Model |
| --- | --- |
| Cores | Quanta of 5 ms, in the order of the real `RunQueue`, beside peers' requests. The calibration below had least attained time |
| Machines | Speeds from 0.5 to 1. 6 to 14% stolen, and 20 to 50% in one of 40 periods of 3 to 10 s. Streams take 10% on 8% of them |
| Links | 0.4 ms and an exponential 1 ms each way. 10 ns of CPU time per byte and 0.3 ms per request, on both machines |
| Queries | 55% scan a 90th of the table, 38% a third, and 7% all of it, at 25 to 55 ns per row, with a shuffle of up to 0.3 bytes per row |
| Answers | Each output carries the number of scanned rows that it covers. A result must cover the scan exactly |

It has no disks, blob store, memory limits, worker slots or planning time. A batch job, checkpoints and admission were [added later](remaining-work.md#results). A master's events take no simulated time.

## Calibration

Commit 29ed9ad9 has the scheduler of 75268793 and a model of its bucketed copies; the next commit removes that model. Three seeds of 300 s each, in seconds:

| 200 workers of one core, 1 query/s | Job | 50% | 90% | Last |
| --- | ---: | ---: | ---: | ---: |
| q14: measured | 4.1 | 2.0 | 2.4 | 3.8 |
| simulated | 5.4 | 1.7 | 3.2 | 5.4 |
| q15: measured | 15.2 | 3.9 | 5.7 | 10.9 |
| simulated | 21.8 | 4.2 | 8.0 | 15.6 |
| q16: measured | 7.4 | 2.1 | 3.3 | 6.8 |
| simulated | 8.3 | 2.0 | 4.1 | 7.3 |

| All queries | p50 | p95 | p99 | Busy |
| --- | ---: | ---: | ---: | ---: |
| Measured, one run | 0.82 | 8.5 | 15 | 47% |
| Simulated | 0.19 | 8.7 | 33 | 39% |

The costs per row were chosen so that the median worker matches. The tail was not fitted directly: it follows from unequal machines, and from avoided workers whose
buckets go whole to one peer. One parameter set was tried before this one, with streams at 25% and up to 70% stolen; it gave a p95 of 11.0 s and a tail of 4.2 times.

The simulated tail is 10 to 40% too long, so it may overstate a remedy by that much. The median is four times too low, because the model lacks planning and the waits of lookups for the store.
It sends 2,400 requests per query, against 10,000 measured. **Use it to compare policies for large stages, not to predict short queries.**

With one of 200 workers five times slower, it gives 4.85 times the healthy stage on one core and 4.27 on 32. An independent, simpler model had given 4.7 for both.

## Use

`TimedSimulationTest` has the scenarios of CI. `TimedSimulationReport` prints the tables of [Replicas claim work](claims.md) and of [the order of jobs](remaining-work.md); its arguments name them.

# CPU scheduler

## Problem

A short query must not wait behind a long one or behind the nightly join, streams must keep up, and the join must not starve.
The operating system's thread priorities cannot express a share per class or an order by job.

## Choice

One thread per core runs cooperative tasks in quanta of 2 ms from one queue under one lock. At 500 quanta per second and core,
queues per thread with work stealing would save little, and could not keep one order across the worker.

- **Between classes:** priority order, with credits. A waiting class earns credit at its minimum share (streams 25%, queries
  25%, batch 20%) and spends it to run first. With all three saturated they get 55%, 25% and 20% (`RunQueueTest`). Fixed
  weights were rejected, because a query would then share cores with the batch job at all times. Credit is capped at 20 ms, which bounds a burst.
- **Between queries, and between batch jobs:** least CPU time attained on this worker. It needs no cost estimate, and a new
  query runs after at most one quantum.
- **Between stream jobs:** in turn. By attained time, a new view would starve month-old ones.
- **Within a job:** a started task precedes queued ones, so that few tasks hold hash tables at once.

Jobs are charged thread CPU time, so time lost to other processes or to a collection pause does not change their rank.

The shares were chosen by reasoning. The quantum has since become 0.4 ms, and the caps on credit differ by class; see
[the latency of queries under load](query-tail.md).

## The batch job's slowdown in the dense run

The nightly join took 2.03 times its time alone, against a limit of 2. We suspected that queries could displace it for too long, 7.5 s.
**That guess was wrong.** The cores were 93% busy, and the join runs back to back. Under any policy that finishes the queries, its mean slowdown
is then 1 / (1 - load of queries and streams). A policy can only move time between its runs, or let the queries queue.

We simulated one server with the dense run's arrivals, query sizes, streams and worker loss, on 100 seeds. The first cell reproduces the measured
run (10.9 s, 2.03). Each cell has the medians of the query p95 and of the join's slowdown, and the fraction of runs above 2.

| Batch share; longest displacement; order of queries | Measured speeds | Queries 1.4, join 1.3 times as fast | 2 and 1.5 times | 3 and 2 times |
| --- | --- | --- | --- | --- |
| 20%; 7.5 s (before) | 11.5 s, 1.96, 47% | 6.1 s, 1.56, 4% | 3.8 s, 1.38, 0% | 2.3 s, 1.26, 0% |
| 20%; 0.5 s | 14.0 s, 1.99, 49% | 7.8 s, 1.58, 4% | 4.7 s, 1.42, 0% | 2.9 s, 1.27, 0% |
| Strict priority of queries | 9.7 s, 1.80, 33% | 5.7 s, 1.55, 1% | 3.8 s, 1.38, 0% | 2.3 s, 1.26, 0% |
| 60% of each job's own lifetime | 142 s, 1.85, 0% | 27 s, 1.85, 0% | 9.1 s, 1.57, 0% | 3.9 s, 1.31, 0% |
| 60%; 7.5 s | 140 s, 1.85, 0% | 16 s, 1.85, 0% | 4.4 s, 1.48, 0% | 2.3 s, 1.26, 0% |
| 60%; 30 s (`--batch-share 0.6`) | 121 s, 1.85, 0% | 6.2 s, 1.63, 1% | 3.8 s, 1.38, 0% | 2.3 s, 1.26, 0% |
| Strict; shortest remaining time, known exactly | 7.8 s | 5.0 s | 3.5 s | 2.3 s |
| Strict; shortest first, by estimates with an error of a factor of 1.6 | 7.9 s | 5.2 s | 3.5 s | 2.3 s |
| Strict; arrival order after 2 s | 10.8 s | 6.2 s | 3.8 s | 2.3 s |
| Strict; arrival order within levels that grow fourfold | 10.0 s | 6.2 s | 3.8 s | 2.3 s |

- **A longer displacement helps both.** It delays few joins by much, which lowers their median. The limit is now 30 s, which is close to strict
  priority and still starves nothing.
- **Only a share of 60% bounds the slowdown at any load,** and at the measured speeds it costs twelve times the p95. Once the queries are 1.4 times
  as fast it changes almost nothing. So it is an option and not the default, and the remedy for this run is less CPU time.
- **Two heavy queries still share by attained time.** Arrival order is worse, because a medium or lighter heavy query then waits for the heaviest.
  Estimates would gain 19% at the measured speeds, 8% at twice and nothing at three times. They were not built: caches make a plan's cost far
  less predictable than the simulated error. They were later built from [measured progress](remaining-work.md) instead.

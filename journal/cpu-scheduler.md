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

# Measuring from inside the cluster

## Problem

The table of where the time goes needed a sampler on every machine and a poll of `system.tasks` four times a second. Each run on separate machines rebuilt those scripts,
and one run on 200 workers left no report at all, because its producer fell behind and `bench mixed` threw.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How a worker reports threads and machine | As further names of `system.worker_counters`, read from `/proc` for each heartbeat | A typed message and a wide table: a second mechanism, and a protocol change for each new counter. The JVM's `ThreadMXBean`: it omits the compiler's and collector's threads, which take 13% |
| Which CPUs, interface and disk count | The process's affinity, the interface of its address, and the device of its data directory | Sums over the machine: a tunnel's bytes would count twice, and pinned workers on one machine would all show the same |
| How the tail is found | The master summarizes each stage at the job's end: 50%, 90%, last, and the last worker against the median | Computing it in the client from `system.stage_workers`. At 1,000 workers and 2 queries/s that table gets about 4,000 rows/s, so a bounded one holds seconds |
| The bound of `system.stage_workers` | Rows, 10,000 for slow or failed jobs and 10,000 for others; about 3 MB | Jobs, as in `system.finished_stages`: 2,000 jobs of 3 stages on 1,000 workers are 6 million rows |
| The limit in the table | The tasks' measured CPU time per core | A calculated roofline needs each plan's bytes and values, so it stays in the journal |

## Limits

- A worker's start and end in a stage are times of the master: the report's arrival, and that minus the attempt's elapsed time.
- Only jobs that succeeded appear in the stage tables. In a run that collapses, the slowest statements are therefore missing; the core time and the counters still cover them.
- Idle time is not divided by cause. The counters `*_scan_wait_us`, `*_shuffle_wait_us` and `*_cpu_wait_us` give the tasks' waits.
- Masters, brokers and the blob store report nothing.
- The group `other`, which includes the sampling, took 1% of a worker of one core.

The [first trial](trial-runs.md) gave the same picture as the outside sampler had on 40 workers.

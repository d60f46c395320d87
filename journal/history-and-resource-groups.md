# Query history, audit log and resource groups

## History

After a restart of the masters in turn, `system.jobs` fell from 537 rows to 32, and no log had a login or a grant.

| Store | Verdict |
| --- | --- |
| The metadata log | A query must write nothing to it, and every master holds it on its heap |
| An Iceberg table | Workers could scan any amount. But each flush is a job and a commit, a cluster without workers records nothing, and rows need per-role masking |
| Gzipped JSON lines in the warehouse | Chosen. A statement only enqueues a row |

A file per flush would be 900,000 files a week for three masters, so each rewrites one file until it has 256 KB or is an hour old.
The cost is that a crash loses the last 2 s, also of committed definitions, and that the system tables show only the newest files.

A list of the statements that hold passwords would miss the next one. The audit log instead drops all comments and string literals, except in four statements whose strings are locations and names.
It has no error messages, which can quote values.

## CPU weights

A worker ran the job with the least attained CPU time, so a team's share grew with its number of jobs. Dividing a job's time by its weight keeps that fault.
The run queue now first picks the group with the least time per weight, and applies the old order within it. An idle group saves up to 250 ms per thread, so its short queries run ahead of a flood.

Weights alone do not suffice: a flood's first tasks take all driver slots, and the other team's tasks never reach the run queue. A group below its part of the slots may exceed them by one job's slots.
Unit tests check the shares. The cost of `OPERATOR_TIMES`, which times every task's operators for the web UI, has not been measured.

## Floods

`bench scenario team-flood --scale 0.5 --cpus none` replays 4 queries per second alone and beside 160 busy connections, three times each, on two workers of 2 cores. The machine's 24 CPUs were shared.
Before the first run, admission was changed so that a group gets its part of the running permits and the memory budget; a flood had been able to hold all of both.

| Configuration | Phase | Load average | p95 alone, flooded (ms) | Ratio (rounds) | Flood's queries/s |
| --- | --- | --- | --- | --- | --- |
| Equal weights | 20 s | About 50 | 84, 250 | 2.96 (2.72-3.14) | 43-61 |
| Weight 10 | 10 s | 37 | 63, 102 | 1.6 (1.40-1.84) | 67-74 |
| Equal weights, flood's `max_running_queries = 4` | 10 s | 15 | 61, 65 | 1.1 (0.92-1.23) | 70-77 |
| The same with weight 10 | 10 s | Not recorded | 58, 71 | 1.2 (1.02-1.32) | 68-71 |
| Equal weights and `FLOOD_LIMIT`, seed 5 | 20 s | 80 | 149, 224 | 1.50 (1.50-1.64) | 25-27 |
| The same, seed 6 | 10 s | 10 | 56, 52 | 0.94 (0.85-1.04) | 69-74 |

The first guess was that weights suffice. But with 120 running queries, a worker spent 9% of its time in garbage collection pauses and its network thread was 37% busy, which no weight divides.
One query per core gave the flood the same throughput, so `FLOOD_LIMIT` now applies that limit without configuration. A fixed limit would let four long queries block their whole group, so a query counts only for its first second.

The rows had different background loads, so they do not isolate the limit's gain. Floods of long queries, through several masters or on many workers are not measured.
With equal weights, a long query still gets only half of the CPU time.

## Rows of `system.jobs`

A recursive query had a row per iteration. The jobs that planning runs are now summed into the statement's next job, whose id and stages the row has.
To list a crashed master's jobs, writing each start to the history would double its rows. Masters instead send each other the jobs that have run for a second.
Still missing in the web UI: the finished jobs and stages of a stopped master, and who paused a stream. `system.query_history` has those jobs, and the audit log that user.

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
Unit tests check the shares. The effect of a flood on another group's latency has not been measured, and neither has the cost of `OPERATOR_TIMES`, which times every task's operators for the web UI.

# The baseline commit

The tag `baseline` is commit `107f9bc9bb461a90f25c8c6fc2e817df975a52c5`. It is the first commit of main on which
the mixed workload runs from start to finish at both sizes, and later versions are measured against it with the same `bench`
command lines.

## What stood between the first passing demo and it

- The reference run passed at its first attempt.
- The large run failed at its first attempt: all four workers of 512 MB ran out of heap within 150 s. The pool's accounting
  was right, but four partial aggregations held up to half of it, and G1 lost 55 MB to arrays just over a region's size.
- It then completed with right answers but fell behind: 222 of 310 queries had finished at the end of the load. The machine
  was also compiling and testing, and its one disk was 98% busy.
- On the commit just before the baseline's last two, all 447 statements succeeded, with a p95 of 18.1 s. Events took up to
  42 s to become visible (limit 30 s), and the nightly join took 2.2 times its time alone (limit 2).

## A frozen worker in the mixed run

With the reference load, shortened to 60 s measured and with a build and the demo running beside it, the next checkpoint
completed 6.5 s after SIGSTOP. No statement failed, and the slowest query took 4.4 s, waiting for the failure detection.

## A probable regression of the large run

On one machine and seed 1, p95 was 18.1 s on `ff4cd95` beside other work, unbounded (34 statements unfinished) on `bd2fcd2`
beside other work, and 70.2 s on `e45cf5e`'s code with the machine otherwise idle. `bd35ea6` gave 19.8 s on another machine.
Spilled bytes rose from about 2.5 GB to 6.1 GB, and the CPUs were half idle with 25% I/O wait. The first suspect is
`bd2fcd2`, which charges segment indexes to the memory pool. It has not been tested by itself, so it was not reverted.

## Full-length reference runs of the first version

240 measured seconds, seed 2, one run each: Reference 1 on `baseline`, Reference 2 on `bd35ea6`. The large run is on `37d4488`.
Times are in seconds. Three later pairs of 120 s runs with seed 3 gave p95 0.834, 0.770 and 0.729 on `baseline`, against 0.306,
0.308 and 0.319 on `c350568`.

| | Reference 1 | Reference 2 | DuckDB alone | Large |
| --- | ---: | ---: | ---: | ---: |
| Measured queries; none failed | 507 | 507 | 507 | 264 |
| p50 | 0.040 | 0.037 | 0.077 | 0.258 |
| **p95** | **0.879** | **0.789** | **0.866** | **3.61** |
| p99 | 1.44 | 1.41 | 1.09 | 6.73 |
| Maximum | 2.84 | 2.07 | 1.74 | 9.98 |
| Short: p95; idle p95; ratio | 0.079; 0.018; 6.6 | 0.083; 0.021; 5.7 | | 1.22; 0.112; 15 |
| Medium: the same | 0.309; 0.158; 2.0 | 0.291; 0.197; 1.9 | | 2.13; 0.410; 6.8 |
| Heavy: the same | 1.73; 0.907; 2.1 | 1.63; 0.872; 2.2 | | 8.55; 1.14; 7.5 |
| Queries on live views: p95 | | | | 3.77 |
| 60 s after the kill: p95; maximum | 0.98; 1.91 | 0.94; 1.92 | | 2.81; 8.55 |
| Nightly join: runs; median; alone | 82; 2.50; 2.45 | 88; 2.33; 2.12 | | 5; 54.8; 21.9 |
| Append to visible: p50; p99; maximum | 1.5; 2.8; 3.4 | 1.5; 2.8; 3.6 | | 4.5; 14.6; 17.0 |
| Kill to the next checkpoint | 1.9 | 1.7 | | 4.6 |
| Tasks rerun | 20 | 16 | | 33 |
| Spilled | 0 | 0 | | 2,607 MB |
| Task CPU: stream; interactive; batch | 125; 509; 1,653 | 119; 501; 1,670 | | 73; 214; 156 |
| Process CPU: workers; masters; brokers | 2,933; 89; 91 | 2,889; 92; 89 | | 1,086; 76; 239 |
| Events, each counted once | 120 million | 120 million | | 30 million |
| Answers; batch outputs; intermediate view states checked | 920; 104; 101 | 800; 113; 101 | | 366; 8; 139 |

## Serial SQL on `baseline`

Seed 2, medians of 3 rounds, in seconds.

| Workload | Crossdock | Sum of its slowest rounds | DuckDB | Sum of its slowest rounds | Ratio |
| --- | ---: | ---: | ---: | ---: | ---: |
| 16 freight templates, 200 million rows | 7.88 | 8.68 | 9.86 | 11.2 | 0.80 |
| Nightly join, the same data | 7.66 | 7.96 | 10.4 | 10.7 | 0.73 |
| TPC-H SF10, 22 queries | 4.07 | 4.62 | 7.33 | 7.97 | 0.56 |

| Query | Freight: Crossdock | Freight: DuckDB | TPC-H: Crossdock | TPC-H: DuckDB |
| --- | ---: | ---: | ---: | ---: |
| q01 | 0.046 | 0.161 | 0.242 | 0.336 |
| q02 | 0.043 | 0.048 | 0.061 | 0.119 |
| q03 | 0.027 | 0.033 | 0.177 | 0.437 |
| q04 | 0.049 | 0.053 | 0.133 | 0.177 |
| q05 | 0.035 | 0.031 | 0.165 | 0.376 |
| q06 | 0.057 | 0.034 | 0.046 | 0.146 |
| q07 | 0.037 | 0.096 | 0.228 | 0.316 |
| q08 | 0.026 | 0.053 | 0.179 | 0.406 |
| q09 | 0.186 | 0.303 | 0.339 | 0.935 |
| q10 | 0.288 | 0.177 | 0.340 | 0.536 |
| q11 | 0.114 | 0.143 | 0.053 | 0.070 |
| q12 | 0.080 | 0.190 | 0.124 | 0.180 |
| q13 | 0.198 | 0.268 | 0.302 | 0.518 |
| q14 | 0.981 | 1.428 | 0.089 | 0.235 |
| q15 | 2.841 | 3.219 | 0.109 | 0.219 |
| q16 | 2.867 | 3.625 | 0.173 | 0.137 |
| q17 |  |  | 0.087 | 0.275 |
| q18 |  |  | 0.480 | 0.402 |
| q19 |  |  | 0.058 | 0.278 |
| q20 |  |  | 0.080 | 0.293 |
| q21 |  |  | 0.503 | 0.812 |
| q22 |  |  | 0.105 | 0.127 |

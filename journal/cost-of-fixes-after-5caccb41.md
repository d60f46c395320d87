# What the fixes after `5caccb41` cost

`bin/crossdock bench mixed --seed 613 --warmup-seconds 20 --measured-seconds 80` ran three times on `5caccb41` and on `3c1c3c90`, alternately, on a machine that ran nothing else.
All six runs passed their eight checks.

| Seconds | `5caccb41` | `3c1c3c90` |
| --- | --- | --- |
| Query p95 | 0.170, 0.255, 0.200 | 0.215, 0.183, 0.202 |
| Event to visible, p99 | 3.58, 3.14, 2.86 | 2.77, 2.90, 2.97 |
| Batch job beside the load, median | 0.852, 0.884, 0.796 | 0.881, 0.857, 0.927 |
| Wait for the host's CPUs | 23, 29, 0.4 | 3.9, 10, 1.1 |

The differences are within the variation between runs. This workload does not reach most of the changed paths, whose costs the entries in [bugs/](bugs) name.
One of them was timed once, on a busy machine: a new view of an appending view with 10 million rows took 14 s instead of 3.8 s, because its first scan now keeps the order of the rows.

## After further fixes

The same runs of `ff786a5c` had a contended host at first. The first run of `5caccb41` failed its checks of the producer's rate and the batch time; the other five passed.

| Seconds | `5caccb41` | `ff786a5c` |
| --- | --- | --- |
| Query p95 | 1.313, 0.237, 0.161 | 0.246, 0.173, 0.154 |
| Event to visible, p99 | 4.96, 3.09, 2.89 | 3.56, 2.76, 2.99 |
| Batch job beside the load, median | 1.715, 0.883, 0.875 | 1.157, 0.889, 0.856 |
| Wait for the host's CPUs | 4,810, 118, 3.2 | 273, 1.2, 0.8 |

No cost shows, but only one run of `5caccb41` is comparable.

## After the fixes of erasure and recovery

All six runs passed their eight checks. No cost shows.

| Seconds | `5caccb41` | `efde2e39` |
| --- | --- | --- |
| Query p95 | 0.257, 0.225, 0.211 | 0.179, 0.201, 0.194 |
| Batch job beside the load, median | 1.066, 0.961, 1.001 | 0.918, 1.016, 0.932 |
| Wait for the host's CPUs | 49, 1.3, 0.9 | 1.6, 16, 0.9 |

## After the fixes of clocks and registries

All six runs passed their eight checks. The query p95 is unknown, because a filter on the output discarded it. The other figures show no cost.

| | `5caccb41` | `9f6a39b7` |
| --- | --- | --- |
| Event to visible, maximum in seconds | 3.0, 2.8, 2.8 | 2.8, 2.9, 3.0 |
| Batch job beside the load, median relative to its time alone | 1.251, 1.184, 1.139 | 1.050, 1.325, 1.070 |

# The runs on 20 and 208 workers

These runs used code from before `6420d16`, which had no [shared disk cache](cluster-cache.md), [cached partitions](partition-cache.md),
[store priorities](store-congestion.md) or [network windows](network-priorities.md). [From 20 to 200 workers](scaling.md) has the decisions.

The larger cluster had 208 workers on 255 machines. Every checked answer was right through a worker loss and a master loss, but
with the same data per worker, queries took 1.5 to 4.6 times as long as at 20 when idle, and p95 doubled under load.
The blob store limited the nightly join.

![Latency at 20 and 200 workers](scaling.svg)

## Hardware and load

Virtual machines with AMD EPYC processors and 4 GiB a core. Their traffic passes through tunnels that use their own
cores, with a round trip of at least 2 ms. Their speeds differ by up to a factor of 2, and some lost a third of their CPU
time to other guests. **Each figure is from one run.** Times are in seconds.

| | 20 workers | 200 workers |
| --- | --- | --- |
| Workers: 1 core, 1.5 GB of heap, a pool of 192 MB | 20 | 208 |
| Garage nodes of 2 cores, with 3 copies | 4 | 40 |
| 3 masters and 3 brokers, cores of each | 2 | 4 |
| History | 50 million events, 1.4 GB of Parquet | 10 [parts](../docs/benchmarks.md#a-large-history) of that size |
| Commit | `aa5434e` | Workers `7dfdc56`; masters `37d4488` with the change of `3bd8ce0` |

Both ran 2 queries/s over 40 connections, 400,000 events/s and the nightly join back to back, on warm workers. **The
history fitted in the workers' disk caches.**

```sh
options="--scale 5 --history-parts 10 --seed 2 --url $url --server-data-location s3://lake/bench"
bin/crossdock bench prepare $options --queries 420
bin/crossdock bench mixed $options --reuse-tables --bootstrap-servers $brokers --partitions 16 --view-option parallelism=8 \
  --warmup-seconds 40 --measured-seconds 150 --resubmissions 1 --start-time $start --kill-command true
```

The machines injected the faults themselves, at times relative to `--start-time`.

## The mixed workload

| | 20 workers | 200 workers |
| --- | ---: | ---: |
| Faults, by SIGKILL | A worker | A worker, then the leading master |
| Answers; batch outputs; events. All were right | 448; 6; 72 million | 438; 5; 76 million |
| Statements that failed; that lost their connection and were sent again | 0; 0 | 0; 7 |
| Queries: p50; p95; p99 | 0.25; 8.0; 12.9 | 1.7; 15.8; 25.1 |
| p95 of short; medium; heavy queries | 2.1; 5.3; 18.2 | 6.4; 14.8; 32.4 |
| Nightly join: median under load; alone | 28.0; 15.8 | 31.2; 36.6 |
| Slowest event outside the recovery interval | 16.2 | 24.1 |
| Worker loss to the next checkpoint | 10.0 | 4.8 |
| CPU of the busiest master's machine | 14% of 2 cores | 30% of 4 cores, before the faults |
| Most that the producer was behind its schedule | 0.7 | **26.5** |

The run at 200 workers **exits with 1**, because the brokers took only about 270,000 events/s during its first half. Its
other checks hold. Its nightly join did not spill. No healthy worker was declared lost during the 35 minutes of that cluster.

### History larger than the caches

This has not been shown to work at 200 workers. Without the disk cache and with a pool of 112 MB, the three heavy
queries took 12 to 14 each and the nightly join 53, alone on newly started workers. No valid run under load exists. At
20 workers without a disk cache (commit `9491c4d`), all answers were right, but p50 was 9.1, p95 was 41.9, and the nightly
join took 3.4 times its time alone.

## Idle cluster

The same queries at both sizes. Each reads ten times the data at 200 workers.

| Median | 20 workers | 200 workers | Throughput per worker; the target is 80% |
| --- | ---: | ---: | ---: |
| 18 short queries | 0.034 | 0.086 | |
| 16 medium queries | 0.18 | 0.81 | |
| 6 heavy queries | 1.48 | 2.22 | 64% |
| Nightly join | 15.8 | 36.6, and 26.0 in another run | 42% and 58% |

## A wide stream

`bench stream --partitions 200 --source-parallelism 200 --view-option parallelism=8 --view-option
customer_spend.parallelism=200` gives one view 40,000 channels. On the same 208 workers, at 400,000 events/s for 80 s
with no other load, checkpoints took 2.3 at p50 and 3.4 at p99. Alignment took at most 0.8. Each of 32 million events was
counted once, and the slowest was visible after 14.5.

## Adding and removing workers

Eight workers that were added to 200 under load ran query and batch tasks in the same run. Whether they took stream tasks
was not checked at this size; [streams](../docs/streams.md) describes that. SIGTERM drained a worker in 5. In a run with a
drain and no kill, no statement failed. It counted 21 repeated tasks, which include speculative attempts, so a drain without
any rerun is not shown.

## Bottlenecks of that code

| Bottleneck | Evidence at 200 workers |
| --- | --- |
| Table writes saturate the blob store. Nothing limits them across workers, so cache misses and checkpoints wait behind them | Nearly every sampled worker waited in an upload, while a 10 KB read took 0.05 to 1.0. Three Garage nodes wrote four times as much to disk as the others |
| A stage waits for its slowest worker. Only a stalled task gets a speculative attempt, not a slow one | The workers' machines were 43% busy at the median |
| A short query has a task on every worker that caches one of its row groups | 2.5 times its idle time at 20 workers |
| Each shuffle task asks every producing worker | Not separated by measurement |
| Cold workers | The first short queries took 1.3 to 2.0. At 20 workers, the full load on newly started workers built a backlog that did not clear in 150 s |

## Sizing for 30 TB: an extrapolation

This multiplies the figures above by 2,100 for the history and 425 for the join. **Nothing near that size was run.** It
assumes 200 workers of 32 such cores, and the measured 40% of a worker's process CPU time that goes to tasks.

| Need | Measured | Extrapolated |
| --- | --- | --- |
| Cache for all history | 70 MB a worker | 150 GB of local disk a worker |
| Analysts | 4.9 CPU-seconds for the mix's mean query on 14 GB | 10,000 CPU-seconds if the 30 TB cover 90 days, so 0.25 queries/s: one per analyst every 160 s. A longer history makes each query proportionally cheaper |
| CPU of the 2 TB join | 360 CPU-seconds for 4.7 GB of events | 150,000 CPU-seconds, or one minute of the whole cluster |
| Its shuffle | 11.5 GB | 4.9 TB, or 50 GB of disk a worker with the replicas |
| Its blob store | 26 to 37 on 40 Garage nodes | 3 to 4 hours on those. The store's bandwidth decides its time |
| Streams | 400,000 events/s on 8 workers of one core | The same |

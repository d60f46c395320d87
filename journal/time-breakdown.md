# Where the main job's time goes

## Method

Two single runs of `ea623adf` on **one virtual machine with 32 vCPUs** (AMD EPYC), the largest size available. The 200 workers that the design is for were not run.
Both had 680 million events (20 GB, largely in the page cache), streams, the nightly join back to back, and a worker's kill halfway.

```sh
bin/crossdock bench mixed --preset dense --table-directory /var/tmp/dense --data-seed 52 --seed 911
# In a second shell, from the end of the warm-up. The script is in 75268793; bench mixed now prints this table itself.
eval "$(bin/crossdock cluster env --directory /var/tmp/dense)"
scripts/profile-stages.py record /var/tmp/dense 300 >samples.jsonl
scripts/profile-stages.py report 'CREATE TABLE' <samples.jsonl
```

- **4 workers** of one pinned core: the dense run, with the user's data per core. Tests ran on the other cores, and so shared the memory bandwidth and the disk. Every check held.
- **20 workers** of one pinned core and 1.5 GB, with a fifth of that data each: 1 query/s, 100,000 events/s, 180 + 180 s. **Tests used about a quarter of these cores at one check,**
  which this run counted as waiting. The script now shows other processes apart. The run's answers were not compared; no statement failed.

The script reads `system.tasks` and each thread's CPU time every 50 ms. A worker has finished a stage when its last task disappears. Times are medians, in seconds since
the job's submission. With 4 workers, 90% is the last one. The shares cover all work of the workers' cores from the stage's start to 90%, other jobs included:
task threads; the JVM's compiler and collector; network and Kafka threads; file threads and waits for the disk; idle with a task that awaits input; idle without a task of a query or job.

**The limit is calculated, not measured:** the CPU time of today's plan, divided by the cores, with [the costs per row and byte](dense-run.md#roofline) of the dense run.
It assumes that the job has the cores to itself, and that its files are in memory.

| Job | Counted | CPU-seconds |
| --- | --- | ---: |
| Nightly join | 1.7 GB read, 550 million values decoded, 100 million lookups; 950 million values encoded at an assumed 2 ns, and 2 GB written at 1 ns | 5.3 |
| q14 | 170 million rows of 4 values of 4 bytes, and 330 million cached lookups | 1.6 |
| q15 | 4.1 GB, 2,200 million values, 730 million cached lookups; 18 million groups shuffled as 0.57 GB, or with 20 workers 4 million as 0.13 GB | 5.0; 3.7 |
| q16 | Two scans of 635 million rows, as counted there | 7 |

## The table

| Workers | Phase (executions) | Job took | Limit | 50% | 90% | Last | Tasks | JVM | Network | Disk | Awaits input | No task | Why the last was last |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 4 | Nightly join and write (28) | 8.0 | 1.3 | 7.0 | 7.9 | 7.9 | 71% | 6% | 4% | 7% | 4% | 9% | The same rows took 9% more CPU time; never idle |
| 4 | q14, join (5) | 1.2 | 0.4 | 1.14 | 1.19 | 1.19 | 80% | 5% | 4% | 5% | 1% | 3% | The same rows, 14% more CPU time |
| 4 | q15, aggregation and join (4) | 5.7 | 1.3 | 3.3 | 4.2 | 4.2 | 76% | 8% | 6% | 6% | 3% | 0% | The same rows, 8% more CPU time |
| 4 | q15, final groups (4) | | | 5.4 | 5.7 | 5.7 | 66% | 9% | 12% | 7% | 5% | 0% | It waited for the first stage |
| 4 | q16, first scan (3) | 2.6 | 1.8 | 2.17 | 2.27 | 2.27 | 80% | 8% | 6% | 6% | 0% | 0% | 13% fewer rows, 11% more CPU time |
| 20 | Nightly join and write (49) | 2.8 | 0.27 | 1.75 | 2.33 | 2.76 | 50% | 8% | 3% | 4% | 17% | 17% | The same rows, 18% more CPU time. Three workers were last 28 times |
| 20 | q14, join (7) | 1.4 | 0.08 | 0.49 | 1.08 | 1.40 | 50% | 14% | 3% | 3% | 20% | 10% | The same rows; the JVM took 24% of its core |
| 20 | q15, aggregation and join (3) | 2.0 | 0.19 | 0.95 | 1.36 | 1.46 | 48% | 13% | 5% | 3% | 30% | 1% | The same rows, 26% more CPU time |
| 20 | q15, final groups (3) | | | 1.70 | 1.81 | 1.95 | 32% | 10% | 5% | 4% | 47% | 1% | 30% more rows; the JVM took 40% of its core |
| 20 | q16, first scan (4) | 2.3 | 0.35 | 1.14 | 1.52 | 2.03 | 53% | 11% | 4% | 5% | 27% | 0% | 23% more CPU time; the JVM took 23% of its core |
| 4 | **All queries (151): median 0.11, p95 2.6, p99 7.2** | | 1.3 for p95 | | | | 71% | 6% | 4% | 7% | 4% | 9% | The slowest were q15 and q16 beside the nightly join, before and after the kill |
| 20 | **All queries (175): median 0.18, p95 1.8, p99 4.2** | | 0.19 for p95 | | | | 42% | 8% | 3% | 5% | 15% | 27% | The two slowest began 6 and 7 s after the kill |

p95 is about the median heavy query, so its limit is that of q15. The checkpoints of the streams were not divided into phases.

## What stands in the way

- **At the user's density the cores are busy, so only less work helps.** p95 is twice its limit, and the last worker ends a stage at most 27% after the median one.
  The nightly join is six times its limit: it takes 17 CPU-seconds, and the Parquet writer has 85% of its operators' time in the last run. Alone it took 6.2 s.
  q15 takes 10 CPU-seconds, twice its limit, and shares the cores with that join.
- **With 20 workers, the tail matters.** The last worker of a heavy stage ends at 1.5 to 2.9 times the median one, with about the same rows. A stage on bucketed copies has one task
  per worker, so none can help another. The compiler and collector take up to 40% of the last worker's only core. How much of this tail the other processes caused is unknown;
  repeat this run on an idle machine before changing the scheduler.

No speed work was done, because correctness came first. More load, skewed keys and separate machines were not profiled.

# Replicas claim work

## Problem

A task's splits were fixed at layout, so a stage took as long as its slowest worker: 1.9 to 3.2 times the median on 200 machines, and 4.85 times with one worker five times slower in the [simulation](timed-simulation.md).
The remedies set workers aside for minutes. That gave their whole share to one peer, which then had twice the rows.

## Options

| Option | Outcome |
| --- | --- |
| Many small tasks per worker | Not built. Each has its own segment and partial aggregates, which multiplies the shuffle |
| Batches with their own results, which the coordinator awards before a worker merges them | Designed, with messages, and dropped. Every operator chain would need a second merge step, and every batch a round trip |
| **A task that grows by claims, and is fixed when it stops claiming** | Chosen. One worker still has one output. A rerun is an ordinary task with a fixed input, so every rule of retries holds unchanged |
| Claims between a shard's two replicas | Not built. The coordinator must know each output's shards anyway, and its cost per claim is small |
| **Repeat a late task whole, in pieces on its shards' other replicas** | Chosen in place of awards. The second replicas are spread over about 20 workers, so this takes a twentieth of the task's time, and 0.5% of a stage on 200 workers. It also applies to tasks that read a shuffle |
| Let the first finished piece cancel the late task | Rejected. A piece with a hot key is as slow as the task, and would start again from nothing. All pieces must finish |

A worker's speed in a stage is its granted rows over its elapsed time, or less if its next claim is overdue. Grants start at a twelfth of a share, at most double, and then shrink with the remaining work.
A worker declines a shard that the other replica would finish sooner.

`CpuSlowdown`, `StreamLoad` and `WorkerAvoidance` became one score without timers. It only keeps fixed tasks off the workers without which a stage ends sooner.

## Results

All figures are simulated: means or quantiles over three seeds. The mix on 200 unequal workers of one core, in seconds:

| Mechanisms | p95 | p99 | q14: median worker; last | Requests per query |
| --- | ---: | ---: | --- | ---: |
| 75268793, scanning files | 6.4 | 21 | 1.96; 3.84 | 2,430 |
| The placement map and fixed tasks alone | 7.2 | 27 | 1.83; 4.26 | 2,650 |
| With only the score | 8.1 | 24 | 1.91; 4.51 | 2,530 |
| With only late tasks repeated | 5.9 | 17 | 1.95; 3.73 | 3,600 |
| **With only claims** | **3.1** | 14 | 1.68; 2.02 | 2,690 |
| All three | 3.2 | 14 | 1.69; 1.96 | 3,290 |
| Fixed tasks are late at 1.5 times instead of 1.15 | 3.3 | 13 | 1.69; 2.00 | 3,030 |
| **And a relayed read counts as two requests (kept)** | **3.1** | 14 | 1.67; 1.97 | 2,290 |
| And twice those bytes per request | 3.2 | 15 | 1.66; 2.03 | 1,800 |

Claims are the whole gain. Repeats and the score change nothing beyond the noise of this mix. They remain for what it lacks: a worker that slows down a hundredfold inside a grant, and the fixed tasks of durable jobs.
The last row made medium queries 15% slower, so **the target of 1,000 requests is not reached** by sizing alone. The second replicas scan 15% of the rows here, and 1% on equal machines.

| One scan | Healthy, against the limit | One worker five times slower | An eighth of the workers |
| --- | --- | --- | --- |
| 200 × 1 core, 20 million rows per core | 1.07 → 1.10 | 4.85 → **1.11** | 4.92 → 1.36 |
| 200 × 1, 170 million | 1.05 → 1.07 | 1.78 → **1.00** | 1.80 → 1.35 |
| 200 × 32, 4 million | 1.23 → 1.17 | 4.27 → **1.52** | 4.30 → 1.60 |

The last stage takes 0.1 s. The slow worker's first two minimum grants alone exceed that, and late tasks are found only by a tick of 100 ms.

The mix at other sizes, before and with all three mechanisms. The table is scanned from files, and the cluster is 2 to 18% busy:

| Workers × cores; rows per core; queries/s | p95, s | q14: last worker against the median one |
| --- | --- | --- |
| 40 × 1; 170 million; 0.1 | 11.6 → 7.2 | 1.26 → 1.08 |
| 1,000 × 1; 7 million; 2 | 1.17 → 0.79 | 3.0 → 1.7 |
| 200 × 32; 10 million; 1 | 1.14 → 0.68 | 2.2 → 1.08 |
| 1,000 × 32; 2 million; 1 | Not run → 0.22 | Not run → 1.25 |

**None of this has been confirmed on separate machines.**

### Real processes

Four workers of one core on a busy machine aggregated 40 million rows. For every second query, one worker was stopped for 16 of each 20 ms, so the limit is 1.25 times. Seven queries of each kind, in seconds:

| Version | Healthy | With the slow worker | Ratio of the medians |
| --- | --- | --- | ---: |
| 75268793 | 0.58 to 0.72 | 2.2 at first; then 0.55 to 0.80, probably because that worker was avoided in all later queries | 0.95 |
| Claims | 0.45 to 0.63 | 0.92 to 1.39 | 2.1 |
| **Claims that count a scan's read-ahead as unfinished** | 0.41 to 0.61 | 0.67 to 0.93 | **1.43** |

The simulation had assumed a read-ahead of two row groups. A real scan with one driver took many more, so a slow worker claimed several grants at once.
Avoidance was as fast once it had reacted, or faster. Claims gain in the first query, and need no worker to be set aside.

## What went wrong

- **The fault simulation found a wrong answer before the code was merged** (seed 1091 of 2,000). A consumer knows that a stage is complete when it has read as many tasks as it was told of, so a stage with unclaimed shards kept one task uncommitted.
  But that task could be the rerun of an output that the consumer had already read. The consumer then finished without the unclaimed shards. The task must be one of which no consumer has a commit.
- The first worker of a small stage took shards of workers that had not yet been offered any, so two of four workers ran the whole scan. The first round now grants only a worker's own shards.
- Each claimed bucket of a projection at first sent its own request to every producer of the shuffled rows: 40 times as many as an ordinary shuffle, by calculation. A request can now name several partitions
  that are not adjacent, and a grant grows with the number of producers.
- In a trial on 8 machines, 16 long claiming tasks filled a worker's slots, and lookups waited for up to a minute. The simulation has no slots, so it had not shown this.
  There, admission also delayed medium queries by 19 s for "uncached" files that the load had stored. That budget has been [deleted](remaining-work.md).
- With an eighth of the workers slow, some shards have two slow replicas. Letting a late worker run those first gained little: 1.50 to 1.44 times, together with smaller minimum grants.
  A third worker could read them from a replica, but on these machines a transferred row costs 3.5 times a local one.

## Buckets stay on their holders

In the trial after the restart, one q14 shuffled both tables although no worker had failed, and took 28 s instead of 3. Reading the scheduler gave a path to that, which tests then reproduced; the trial's logs could not confirm it.
A worker that pauses for 300 ms is suspected, and its peers stop asking it. Its buckets without a second replica then went to any worker, which missed them, and was given the task again.
A miss that no report explains shuffles the whole part, and the third miss all parts.

- Such a bucket now waits until its holder answers or is lost. A late task is not repeated if only its own worker has one of its buckets.
- A peer's miss moves the task to the holder, without a scan.
- A fixed task, such as one of the nightly join, goes to a worker without its buckets only if that is idle or no holder is available. Any worker with a free slot took it after 1 s.

The gains have not been measured.

## A query on a projection laid out every file

The stage that shuffles a part's missing buckets had tasks for all files, which it skipped if none was missing. It also computed one SHA-256 and two MD5 hashes per file.
The ids are now kept with the table's split blocks, and a part's files get their tasks at its first miss, on the workers that are live then. A durable job still lays out all parts, for its adoption.

| Master CPU time from the submission to the first tasks, ms | 8 workers, 720 files | 40; 3,600 | 200; 18,000 |
| --- | ---: | ---: | ---: |
| Before | 16 | 64 | 320 |
| After | 5 | 11 | 23 |

These are medians of the last 6 of 12 executions, for one table of 11 parts, with stub workers and only the first compiler. The two changes were not timed apart. The messages of 200 workers shrank from 1.5 to 0.19 MB.

## Fixed tasks

**Durable jobs.** A new master adopts outputs by their index in the saved layout, so claims would need the shards in every report and a new stored format. The simulation gave the most that they could gain,
by running the nightly join's scan with claims. Mean seconds per run beside the freight mix, on 20 unequal workers and 6 seeds:

| Nightly join | Healthy | One worker at 15% of the fastest | Tasks |
| --- | ---: | ---: | ---: |
| Fixed tasks, which only an idle worker takes over | 34.2 | 44.8 | 147 |
| **Each task's splits also share their second replica, which may take it (kept)** | 32.2 | 38.6 | 363 |
| Claims | 31.0 | 35.2 | 104 |

The kept option has two thirds of the gain and changes no format. The simulation does not charge for the further segments, so groups below 2 million rows per core are not formed.

**Shuffle readers.** Several waves of smaller tasks balance a stage as claims would, and cost the same requests. Simulated medians in seconds, for single queries on 40 unequal workers with checkpoints:

| Tasks per worker | q10 | q15 | Requests of q10 |
| --- | ---: | ---: | ---: |
| **1 (kept)** | 3.06 | 5.40 | 1,400 |
| 2 | 3.08 | 5.46 | 2,900 |
| 4 | 2.85 | 5.45 | 5,300 |
| 6 | 2.78 | 5.45 | 7,700 |

That model has a ninth of q10's real shuffle bytes. With all of them, and a request per 100 KB, four tasks per worker took 6.7 s instead of 7.7 s, and two took 8.2 s.
**It was still removed.** The model's readers pull from the producers, but a shuffle of that size is [pushed to its reader](range-copies.md). A worker that takes over a task would read it from the slow holder,
which on the trial's machines costs that holder about as much as running it. In the trial, the last reader of q10 ended up to 2.4 times as late as the median one, so a reader that asks the producers is worth building.

## Not done

- Durable jobs and stages that read a shuffle have fixed tasks, for the reasons above.
- **1,000 requests per query on 200 workers is out of reach for sizing.** By calculation, q10 and q11 shuffle about 2 GB there, which is 40,000 requests of 50 KB, and 4,800 on average over the mix.
  Relays would send those bytes twice, and a fifth of the readers would take five times as long. These two queries must shuffle less.
- A profile of a master's CPU time for 260,000 splits was flat: dispatch 40%, of which encoding is a part, claims 22%, and the new estimates of remaining work 3%. The target of 20 ms is still missed.
- So `PendingTasks` and `TaskDivider` remain. `Hedging` remains until a late read of a segment goes to the other replica by itself.

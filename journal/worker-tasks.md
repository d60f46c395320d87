# The worker as the unit of execution

## Problem

At `20858241` a task is one thread and every stage is a barrier. On 57 new queries the cluster used 0.64 times DuckDB's CPU time, but kept
4.8 of 8 cores busy. Each task has its own partial aggregates, so 200,000 groups became 3.2 million shuffled rows. Each task reports two
numbers per partition, so a join of 134,708 producers would send 7.8 GB of reports to one master.

## Options for the unit of commit

These were compared by reasoning, before any code.

| Option | For | Against |
| --- | --- | --- |
| Single-threaded tasks, and a background merge of committed outputs | No change to commits | Writes each byte twice, and merges no partial aggregates |
| A worker takes morsels freely, and names them when it seals a segment | The best balance | A rerun, an adoption and a speculative attempt must reproduce a set that only the lost worker knew, so each commit needs a durable list. Two attempts can overlap in part |
| **A task is a fixed share of one worker, and several threads run it** | One attempt commits per task, as before. The saved layout names the inputs of each segment | Balance between workers needs small last tasks |

## The interface between the scheduler and the workers

**Task.** A task is a fixed list of splits, key ranges or partitions for one worker. `TaskAssignment.driverCount` is the most threads that
may run it, and the number of the worker's slots that it takes. With 1, the task reads its input in order, which an ordered result needs. The
scheduler gives each worker one task per stage while that is at most a few seconds of the worker's time and about 1 GB of output. Beyond
that it makes several, with the last ones smaller, and an idle worker takes those that have not started. Tasks of the root stage,
key ranges and cached partitions have one driver.

**Drivers and morsels.** The drivers of a task take morsels from one queue: row groups of its splits, or single partitions or key ranges.
They build broadcast tables together, and merge their partial aggregates and top-N rows before anything is encoded. A worker uses fewer
drivers if the plan or its memory requires that. The rows of each output partition, after the final aggregation, do not depend on the number.

**Output.** A task seals one segment. Its blocks are in partition order, in as few runs as memory allows.

**Sizes.** `TaskFinished` has a `PartitionSizes` instead of two arrays: the bytes of at most 1,024 equal ranges of partitions, and the
exact sizes of the few largest partitions. The partition count then has no limit of its own.

**Commit lists.** A consumer can start before its producers end.

```java
/** {@code output} is null if the task has no rows. A later commit of the same task replaces an earlier one. */
record TaskCommit(int taskIndex, @Nullable SegmentRef output) {}
/** The value of StartStage.inputs. The input is complete when each of {@code taskCount} tasks has a commit. */
record CommitList(int taskCount, List<TaskCommit> commits) {}
/** Master to worker: new commits, new holders and replacements, for the running and later tasks of a stage. */
record AddCommits(String jobId, long epoch, int stageId, int inputStageId, List<TaskCommit> commits) {}
/** Worker to master: no copy is readable. The attempt waits for a replacement. */
record InputLost(AttemptId attempt, SegmentRef segment, String message) {}
```

A reader takes each producer task exactly once, and `ProducerRange` counts task indexes. A rerun has the same rows in another order, so an
attempt that has consumed part of a lost segment's partition still fails with `LOST_INPUT`.

**No deadlock.** The attempts of a stage with incomplete inputs do not count against the slots of any other stage, on the master or on a
worker, and are not reported as stalled. A worker starts them only in spare slots, and fails them once its memory has been short for three
heartbeats. The first design cancelled a waiting consumer when a rerun needed its slots; not counting it is simpler and loses no work.

**Bounds.** A stage below a `LIMIT` starts its tasks in growing waves, and is complete once its commits have enough rows. A top-N bound is
a runtime filter that the drivers of a worker share.

## What each scheduling change gains

One master and 2 workers of 2 cores shared 4 vCPUs of a busy machine (load average 60 on 32 vCPUs). The table had 20 million rows, and the
partition cache was off. A test build switched the flags inside the same warm processes, in random order for 9 rounds, with new literals in
each query. Medians in ms; a column differs from the first in one setting. Differences under about 6% are noise, and under 15% in the last row.

| Query | Default | No `worker_tasks` | No `stage_overlap` or `early_limit` | Last task up to 0.4M rows per driver | Up to 8M |
| --- | ---: | ---: | ---: | ---: | ---: |
| Aggregate of 600,000 rows | 10.2 | 11.3 | 11.1 | 10.8 | 10.2 |
| Broadcast join of 2 million rows | 14.0 | 14.4 | 14.7 | 13.9 | 13.7 |
| 2,000 groups of 20 million rows | 40.4 | 43.0 | 40.6 | 38.5 | 42.8 |
| 200,000 groups | 165 | 157 | 173 | 184 | 148 |
| `LIMIT 10` with a filter | 6.8 | 6.5 | 9.0 | 7.4 | 7.4 |

- **With two cores per worker, shares gain little.** The old layout had four tasks per worker and the new one has two. The gain is in the
  master's work at width (see [job-mailboxes.md](job-mailboxes.md)).
- **Small last tasks are a trade-off.** They let an idle worker help, but each outputs every group again. The default of 2 million rows is
  between the two best values. A rule that depends on the estimated groups would gain 10% on the fourth query; it is not built.
- **Overlap saves under 1 ms per stage of a short query.** The guess was a round trip. But a commit still travels through the master, so only
  the decoding of the plan and the creation of operators leave the critical path. Sending commits directly between workers would save one hop,
  and was not built.
- **Tasks of 32 instead of 8 million rows per driver gained nothing measurable** (256 million generated rows into 200,000 groups: 3.68, 2.46
  and 2.25 s against 2.70, 2.47 and 2.31 s; the first run was cold). The estimate had been 25%. They stay because they need fewer round trips.

`bench sql --baseline` compared the whole engine with `20858241` on the same cores, at freight scale 1.25, the reference run's data per core.
As geometric means of the ratios to DuckDB, the short queries had 0.52 in both versions (50 rounds), and all 16 queries 0.58 against 0.62 (5
rounds). Their total was 1,171 ms against 1,100, because the four heaviest were 1 to 12% slower, with overlapping ranges.

## Decisions on the way

- **A layout is not extrapolated from the first commits.** Under a selective filter the producers without rows finish first, and a hot key makes
  its producer last. A partitioned consumer is laid out early only if 95% of its producers have committed, or if half have, their bytes already
  fill every core, and it has no hot partition to split. So a job is deployed whole only if its exchanges are gathers or broadcasts, and an
  inner join first waits for one row of its build side, because an empty one skips the scan.
- **Commits are sent when they are as many as the uncommitted producers.** One message per commit would be a million for 1,000 workers.
- **The drivers of a hot partition share one reader of its probe side.** A hot partition was split by producer task, and there is now often one
  per worker. Splitting by block number across tasks would be wrong after a rerun, which has other blocks. Within one attempt it is safe.
- **A reader reports one lost segment at a time, and waits for one rerun only.** Otherwise a reader that is cut off from its peers would have
  every output recomputed and never move.
- **A `LIMIT` samples the first, last and middle split,** and then starts everything if no row passed. Doubling waves would cost a needle lookup
  a round trip per doubling. The master still lists and lays out every split.
- **A merge tree is used from 32 producers with over 150,000 rows in all.** Smaller outputs travel inline, and a level would only add a hop. Its
  results are tested on 32 workers in one process; its speed has not been measured.

## Bugs that the simulation found

- A stage kept its encoded commit list after its only worker was lost. A rollback then found nothing to stop, and the next worker got
  the outdated list: a `LIMIT` returned too few rows (seed 144).
- After an isolated task ended, only its own worker was offered the next one, and the job hung if that task had a penalty there. This needed
  seed 2,189, beyond the 2,000 that run by default.

The simulation has no operators, so real workers were also checked once in one process. Three sessions ran skewed joins, aggregations, a
window and a `LIMIT` while one of 4 workers was stopped 46 times. All 808 answers were right, and 183 of 9,616 tasks were retried.

## The reference run

`20858241` and `0230bcf8`, which also has new scans and kernels, alternated on an otherwise idle AMD EPYC virtual machine of 32 cores. Each ran
`bench mixed --seed 9 --data-seed 9 --warmup-seconds 30 --measured-seconds 80 --idle-queries 20 --idle-batch-runs 1 --jit-rounds 2`, with 161
queries. Every check held in all six runs.

| Seconds | `20858241` | `0230bcf8` |
| --- | --- | --- |
| Query p50 | 0.033; 0.036; 0.034 | 0.034; 0.039; 0.036 |
| Query p95 | 0.224; 0.267; 0.278 | 0.206; 0.361; 0.255 |
| Query p99 | 0.54; 0.58; 0.59 | 0.56; 0.66; 1.06 |
| Slowest query, always after the kill | 0.79; 0.61; 0.71 | 0.66; 1.41; 1.09 |
| Nightly join alone | 2.77; 3.26; 3.15 | 1.54; 1.86; 1.62 |
| Nightly join under load, median | 2.03; 2.48; 2.60 | 1.68; 2.18; 1.77 |
| CPU of query tasks | 105; 104; 101 | 127; 122; 128 |
| CPU of the masters | 32; 35; 37 | 37; 43; 39 |

The nightly join is faster, and p95 shows no difference. **Queries use 22% more CPU, and their tail was worse in two runs.** The causes have
not been isolated. One guess for the tail: a lost or slow worker's share is now one task, which the other workers cannot divide.
The CPU time was later traced to [compiler thresholds](runtime-overhead.md#the-reference-runs-regression).

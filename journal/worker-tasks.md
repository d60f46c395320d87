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
that it makes several, with the last ones smaller, and an idle worker takes those that have not started.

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
record InputLost(AttemptId attempt, SegmentId segment) {}
```

A reader takes each producer task exactly once, and `ProducerRange` counts task indexes. A rerun has the same rows in another order, so an
attempt that has consumed part of a lost segment's partition still fails with `LOST_INPUT`.

**No deadlock.** The scheduler starts a consumer early only in slots that no producer needs. It cancels a waiting consumer when a rerun
needs its slots. On a worker, a task that waits for a commit does not count against the limit of running tasks, and is not reported as stalled.

**Bounds.** A stage below a `LIMIT` starts its tasks in growing waves, and is complete once its commits have enough rows. A top-N bound is
a runtime filter that the drivers of a worker share.

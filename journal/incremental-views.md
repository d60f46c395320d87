# Any query as a view

## Problem

At `20858241` a view is one chain of stateless operators and one aggregation over one source. That is 11 of the 23 Nexmark queries. The
workaround for a join of two streams, a join with a sink's table, missed 78% of the orders that were sent 1 s before their scan.

## Options

These were compared by reasoning, before any code.

| Option | For | Against |
| --- | --- | --- |
| One operator per feature, each with its own state and rules for late events | Each is small | No common oracle, and the features do not compose |
| Two-step jobs, chained through committed changelogs | Keeps the coordinator | Each level adds a checkpoint interval, and a query sees the levels at different offsets |
| **A graph of keyed stages with weighted rows; one checkpoint is one step** | The batch query is the oracle of every view. All levels commit together | The coordinator needs several sources and levels |

## The interface between the planner, the operators and the runtime

**Weights.** A weight is an ordinary `BIGINT` column of the plan, the last of its batch. Filters, projections, lookup joins and channels
are therefore those of batch SQL. Rows that are only appended have no such column.

**Plan.** The plan of an output is a list of stages, each after its inputs. A plan of an earlier release is converted when it is loaded.

```java
record StreamPlan(List<StreamStage> stages, EvaluationContext context) {}

/**
 * @param transform stateless operators. Following first inputs leads to the leaf that stands for the rows of {@code head}
 * @param weight null if the stage only appends
 */
record StreamStage(int id, StageHead head, PlanNode transform, @Nullable Column weight) {}

sealed interface StageHead {
  /** The events of a source; the leaf is its scan. Runs in source tasks. */
  record SourceEvents() implements StageHead {}
  /** The rows of another view of the job as of this output's creation, and then their changes. Runs where they arise. */
  record ViewChanges(String outputId, List<Integer> columnIndexes) implements StageHead {}
  /** One task per key group. */
  record Keyed(List<KeyedInput> inputs, KeyedFunction function) implements StageHead {}
}

/** The union of the rows of some stages, partitioned by the hash of {@code keyIndexes}. */
record KeyedInput(List<Integer> stageIds, List<Integer> keyIndexes) {}
```

`KeyedFunction` is sealed: the aggregation, the join, a batch plan that reruns on each changed key, and the materialization of weighted
rows. The stages that no other stage reads produce the output. One that only appends writes files as a sink does. Otherwise its keyed
function, an aggregation or a materialization, maintains the table's rows and deletion vectors.

**Operators.** The runtime knows a keyed function only through `KeyedOperators`, which creates the operator of a key group, and the
`ChannelFormat` of each input: the checks, the expiry and the combiner, such as a partial aggregation, that a sender runs before the channel.

```java
/** pollOutput returns the changes of the result, if another stage or an appender reads them. No method blocks. */
interface KeyedOperator extends SourceOperator {
  boolean needsInput();
  void addInput(int inputIndex, RowBatch changes);
  /** All inputs have delivered their barrier. The output of the step is complete when the operator needs input again. */
  CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros);
  void startMerges();
  void startSpill();
  long getRetainedBytes();
}
```

The task forwards the barrier when the output is complete, and acknowledges the checkpoint when the snapshot is durable. Input continues
between the two. State is the existing log-structured merge tree. A state file names its stage, and stage 1 if it is of an earlier release.

The input of a step arrives in any order, so a retraction can precede its row.

The first interface ran the merges within `finishStep`. They would then have delayed the barrier at each level, so they are a separate call.

**Alignment.** A task has one gate for all senders of all its inputs, with one pool of credits. A channel behind its barrier gets none. This
cannot deadlock: a task queues the barrier on all its channels before any later row, and the network thread drains a queue as credits arrive.
By induction from the last stage, every row before a barrier gets a credit. After a timeout only the earliest unacknowledged stage counts
against its workers, because the later ones are waiting for it.

**Jobs.** A job is a connected component of sources and outputs. `CREATE` and `DROP` compute the components again, so jobs also split. Each
source keeps its lease, and a job uses that of one of its sources. A separate job id was considered; it needs a migration of every lease and gains nothing.
A moved output continues at the higher checkpoint id of both jobs, because directories are named by it. Offsets are kept by output and source.
The first source has the key of earlier releases, so no offsets are converted.

**Watermarks** were per job and only chose cold state. Lateness needs more: a view that is catching up must not get the watermark of the others.
So each output has one in the log. It never decreases, never exceeds the clock, and is held by every partition that has unread records.

**Errors.** An event that fails before the first keyed stage goes to the error table with its payload. A row that fails later is appended
too. Its retraction fails in the same way, and [deletes the error row](bugs/error-row-outlived-its-row.md).

## Views that read views

A reader's first stage runs in the tasks of the view's last stage, so no channel and no interval is added. The hard part is a reader that has
missed changes, because it is new, paused or failed.

| Option | Problem |
| --- | --- |
| Plan the view's query again inside the reader | Kafka may no longer have the events, and each reader repeats the work and the state |
| Stop the view with its reader | A role that may only `SELECT` could stop another role's view |
| Rebuild the reader | A sink would repeat its rows |
| Keep a changelog while a reader is stopped | It grows without bound |
| **Log the version that the reader has, pin its files, and scan the difference** | A paused reader keeps one version of the view, also through an erasure |

The difference is by file: one that only the old version has counts with weight -1, and one that only the new version has with +1. A changed
deletion vector makes it both. A view that only appends has no weights, and its compactions move rows, so its reader selects by Iceberg's row lineage.

A scan above 8 MB runs as one long step beside the checkpoints, with the mechanism of rescaling. The view moves on meanwhile, so a second difference
follows. That one is always part of a checkpoint. Otherwise a view whose merges keep rewriting its files would never be joined.

## CPU time of the existing views

`bench stream` with 100,000 events/s on 2 workers, 25 s after a warm-up of 30 s, alternating with `20858241` on 4 cores of a shared machine. The new
builds also have unrelated changes. The gain of taking input during uploads was not measured by itself.

| CPU-seconds, three runs each | `20858241` | New |
| --- | --- | --- |
| Stream tasks, first version | 4.2, 4.6, 4.1 | 4.4, 4.8, 4.6 |
| Worker processes, first version | 12.1, 13.8, 12.8 | 12.7, 14.8, 14.1 |
| Stream tasks, after the fix, on a busier machine | 5.5, 5.0, 5.1 | 5.6, 6.3, 5.1 |
| Worker processes, after the fix | 17.3, 15.8, 16.3 | 13.7, 15.3, 12.5 |

The first guess was the longer loop of the keyed task. A profile showed instead that merges derived the stage's key group count from the plan for
each row, in 6% of the tasks' samples. After that fix the workers use less CPU time than before; the tasks' time is too noisy to show equality.

## Mistakes

- Once input continued during uploads, a task's work on the next step reported progress, which extended the timeout of a stalled upload without
  limit. That is [an earlier bug](bugs/progress-reports-hid-stalled-checkpoint.md) again. It was found by reading; no test covers this variant.
- `system.source_offsets` first had no rows for an output without a source of its own, so every test of a chain timed out.

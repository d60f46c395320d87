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
  record ViewChanges(String outputId) implements StageHead {}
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
combiner that a sender runs before the channel, such as a partial aggregation.

```java
/** pollOutput returns the changes of the result, if another stage or an appender reads them. No method blocks. */
interface KeyedOperator extends SourceOperator {
  boolean needsInput();
  void addInput(int inputIndex, RowBatch changes);
  /** All inputs have delivered their barrier. The output of the step is complete when the operator needs input again. */
  CompletableFuture<StateSnapshot> finishStep(long nowMicros, long watermarkMicros);
  void startSpill();
  long getRetainedBytes();
}
```

The task forwards the barrier when the output is complete, and acknowledges the checkpoint when the snapshot is durable. Input continues
between the two. State is the existing log-structured merge tree. A state file names its stage, and stage 1 if it is of an earlier release.

**Jobs.** A job has all sources and outputs that are connected by a view. Creating a view that connects two jobs merges them in one log
entry. Offsets are kept by output and source. One barrier passes all stages, and one log entry commits them.

**Errors.** An event that fails before the first keyed stage goes to the error table with its payload. A row that fails later is in the error
table for as long as it is in the failing operator's input.

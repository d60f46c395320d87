# The query coordinator

## Problem

After a worker loss, only lost outputs that are still needed may rerun, and a rerun may not change the answer. A short
query must pay almost nothing for this.

## Decisions

**Demand instead of recovery code.** A lost output only makes its task pending. After each event, one pass over the
stages derives which are needed. Worker loss, corrupt segments, deleted intermediate stages and adoption by another
master all go through that pass. The alternative, resubmitting stages from failure handlers, needs a case for each order
of failures.

**A lock instead of an event thread.** Reports are handled on the network thread that decoded them, and the next task is
sent from there. An event queue would add two thread switches per stage. The state machine is as deterministic either way.

**A stage starts when its inputs are complete.** Starting consumers at the first committed producer would overlap
stages, but partition ranges could not then be sized from the measured bytes, and waiting consumers would hold memory.

**Spilling stays inside a task.** Partition ranges are sized to fit in memory, and an operator that still overflows
processes its spilled partitions itself. A hot partition gets a task of its own but is not split further.

**Placement.** Splits are hashed to workers, and an idle worker takes tasks from the longest queue. A last stage keeps
contiguous splits instead, so that results and written tables keep their source's order.

**Adoption.** A durable job stores its plan and splits once, and each stage's layout before its first task. A new owner
then needs only the workers' finished-task reports. Indeterminate stages and their descendants are never adopted, so
outputs need not name the attempts that they read.

**Admission and rerun limits are local.** Each master takes an equal share of the cluster's job limits, and reruns use
ordinary task slots. Leasing quotas from the leader would use the limits better when all clients choose one master; it
is not built.

## Simulation

`SchedulerSimulationTest` runs the real scheduler against simulated workers that compute lineage instead of rows: 2,000
seeds for each of three fault mixes.
It passed on its first run, so we checked it with seeded defects:

| Defect | First failing seed | Symptom |
| --- | --- | --- |
| No rollback below a rerun indeterminate stage | 109 | Two attempts mixed in one result |
| Adopting indeterminate stages | 1199 | Two attempts mixed in one result |
| Accepting a report without comparing its attempt id | 1401 | A simulation invariant fails |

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
processes its spilled partitions itself. A hot partition of a probe side is [split by producer](skewed-joins.md).

**Placement.** Splits are hashed to workers, and an idle worker takes tasks from the longest queue. A last stage keeps
contiguous splits instead, so that results and written tables keep their source's order.

**Adoption.** A durable job stores its plan and splits once, and each stage's layout before its first task. A new owner
then needs only the workers' finished-task reports. Indeterminate stages and their descendants are never adopted, so
outputs need not name the attempts that they read.

**Admission and rerun limits are local.** Each master [admits jobs by itself](overload.md), and reruns use ordinary task slots.

## Simulation

`SchedulerSimulationTest` runs the real scheduler against simulated workers that compute lineage instead of rows: 2,000
seeds for each of five fault mixes.
It passed on its first run, so we checked it with seeded defects:

| Defect | First failing seed | Symptom |
| --- | --- | --- |
| No rollback below a rerun indeterminate stage | 109 | Two attempts mixed in one result |
| Adopting indeterminate stages | 1199 | Two attempts mixed in one result |
| Accepting a report without comparing its attempt id | 1401 | A simulation invariant fails |

A later invariant, that a task with a reported replica never reruns after one crash, failed at seed 5. A client that held
an outdated reference to a result segment made the coordinator discard a good output. It now gets the current reference
first.

## Task counts

The first version cut each worker's splits into tasks separately. On 3 workers of 2 cores, rounding gave 13 tasks for
most large scans: a third wave with one busy core. Splits are now sorted by preferred worker and cut once, into whole
waves. A task at the boundary of two groups reads some splits away from their cache.

## Fixed cost of a query

Measured in one process with 3 masters and 3 workers, as medians of 600 warm runs on a shared 32-core machine (load
average 9 to 26, so the figures are rough):

| Step | First version | Now |
| --- | --- | --- |
| Linearizable read on the leader | 0.11 ms | 0.02 ms |
| The same on a follower | 1.1 ms | 0.07 to 0.28 ms |
| One-stage query on ten rows, from text to rows, on the leader | 2.6 ms | 2.2 ms |

The gain came from calling Ratis's division directly on the network thread, instead of passing through two thread
pools. Of the session thread's CPU time, 43% is logical planning, 15% encoding messages, 11% optimization and 8% reading
the result.

# Stalled tasks

## Problem

A worker with a hung disk, or one that cannot reach a peer, keeps sending heartbeats. Its tasks ended only at the
30 s read or 60 s write timeout of the exchange store, and a table scan or upload had no such bound. The worker also kept
receiving new tasks.

## Options

| Signal | Why not |
| --- | --- |
| Elapsed time against the stage's median, as in Spark | Needs finished tasks, which a one-task stage lacks. A hot partition or a low-priority task looks the same as a stall |
| Unchanged row counters | A sort, a spill merge or a task that waits for CPU reads no rows |
| **Blocked, and what it waits for does not advance** | Chosen. Only the worker knows this, so it reports stalls in its heartbeat |

Only the last option was built. The coordinator still reads no clock: heartbeats carry the durations.

The stalled attempt is kept instead of cancelled, because the cause may be shared, and then a restart loses its work. For
the same reason a worker with stalled attempts gets no speculative ones.

The cost of excluding backpressure is late detection: while other work keeps an I/O queue busy or waits for memory, a stall
on that worker is hidden and ends at the timeouts as before.

## Checks

The simulation hangs and resumes workers. With one hang, every job must succeed before any stall times out, only a task
that was reported as stalled may run twice, and no segment may remain. `StalledTaskTest` blocks every I/O thread of a real
worker during a table write. A one-way partition between real workers has not been run.

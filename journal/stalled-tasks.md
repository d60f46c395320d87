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

## The resulting rule

A task is *stalled* while it is blocked and nothing advances it. These are not stalls, however long they last:

- running, or waiting for a CPU thread, a task slot, memory or a producer's output;
- waiting in an I/O queue that completes operations, or for the output's write or replication to continue;
- waiting while another task of the same stage advances on that worker.

Waits for memory and in I/O queues are measured per worker. They stop counting for a job once its read or write of a table file in a
directory, or its read of a batch of a local CSV or JSON file, has run for 5 s.

A stalled task gets one more attempt, on a worker that has no stalled task. The first attempt to finish is committed and the
other is cancelled; `retried_task_count` counts the extra attempt. If the speculative attempt wins, the master gives the
stalled worker no tasks for 30 s, provided that half of the workers stay available. An attempt that stalls for two minutes
fails like a disk error.

One function call, such as `@>` on two large JSON arrays, can take minutes. A cancellation or timeout ends it. Once a task has used 1 s of
CPU time without yielding, the worker runs its other tasks on a further thread, so that streams continue.

# The latency of queries under load

## Problem

In the reference run, the p95 of short queries was 5.7 to 6.6 times its idle value. The target is 1.5 without the kill
and 2 with it. The nightly join took 1.05 times its time alone and may take 2, so there was slack to spend.

## Method

A temporary build logged the times of every query and task, and sampled the stack of any quantum longer than 5 ms. We
followed each query's critical path backwards through its tasks. On a shared machine the other processes hid every
difference, so the figures below are from one reference run without the kill on an idle machine. The scheduling
variant changed every 3 s within that run. All variants already encoded pages one column at a time.

Mean milliseconds on the critical path of a short query, without the slowest 3%; 58 to 68 queries per variant:

| Variant | Total | Client and socket | Planning | Between tasks | Run queue | Task CPU | In a quantum, off CPU | Blocked | p95 | Medium: mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle cluster, serial | 8.3 | 0.7 | 2.0 | 2.3 | 0.8 | 2.1 | 0.1 | 0.2 | 16 | 46 |
| Quanta of 2 ms, credit capped at 20 ms | 26.1 | 2.4 | 4.9 | 8.2 | 4.0 | 3.4 | 2.6 | 0.7 | 61 | 94 |
| A: quanta of 0.4 ms, saved credit, batch debt | 27.7 | 2.6 | 5.5 | 8.7 | 3.4 | 3.9 | 2.2 | 1.4 | 54 | 95 |
| **A and the batch pause (chosen)** | 21.2 | 2.4 | 4.6 | 7.0 | 2.3 | 3.6 | 0.9 | 0.5 | 46 | 70 |
| A and one thread that batch tasks never use | 22.3 | 2.0 | 4.5 | 6.5 | 3.3 | 3.7 | 1.2 | 1.2 | 44 | 82 |
| A and both | 21.1 | 2.0 | 4.7 | 6.4 | 2.1 | 3.6 | 1.6 | 0.8 | 47 | 62 |

Each p95 rests on three or four queries. Heavy queries were too few per variant to compare.

## Decisions

**Batch tasks pause for 6 ms after each quantum of a short query.** We expected the run queue to dominate, and it was a
sixth of the excess. A query is a chain of thread wake-ups on the master and the workers, and each competed with a busy
CPU thread. A reserved thread gains about as much, but costs a quarter of the batch throughput at all times, and half on
two cores. The pause has a budget of a quarter of the elapsed time, because a stream of tiny queries would otherwise stop
the batch job while the cores idle. That budget was added after the measurement.

**A stays, although it gained nothing measurable alone.** The pause applies only while the batch class has no credit, so
it needs the deeper debt.

**A table write encodes one column per step.** Encoding a page of all 21 columns in one step gave about four fifths of
the samples in long quanta. Once that was split, ending a row group gave as large a share, and it was split too. The gain of these
two changes was not measured separately. The rest is mostly the growth of a join's build arrays.

**A new worker replays recent queries.** On the shared machine, a short query's task used 124 ms of CPU time on a
replacement in its first seconds and 8.8 ms 20 s later, against about 1 ms on the other workers. The 3 s synthetic warm-up
reaches neither the real plans nor the cache. With the replay, which took 14 s for 256 queries on the idle machine, the
first tasks used 1.4 ms against 0.6. Duplicating live tasks on the new worker was rejected: a short query ends, and
cancels the duplicate, before that has read its columns.

## The collector

G1 stopped each worker about 170 times in 280 s, for a median of 26 ms and at most 86 ms. It copies the shuffle blocks
and hash tables that are live. With four workers, we estimate that one short query in ten meets a pause, which is enough
to set the p95.

| Collector | Pauses | CPU time against G1: batch; queries | Why not |
| --- | --- | --- | --- |
| G1 with a goal of 10 ms | 9 to 25 ms, more than twice as many | +8% to +17%; not measured | Still as long as a short query |
| G1 with regions of 2 MB | 47 to 73 ms | +11% to +20%; not measured | Worse in both |
| Shenandoah | Below 1 ms | +19%; +8% | CPU time, and not in every JDK |
| ZGC | Safepoints of at most 10 ms | +5%; -1% | See below |

The CPU times are from one worker on the shared machine. In a shortened reference run with the kill, ZGC gave a short
p95 of 43 ms, but queries stalled for 1.3 s at the kill. Its heap is shared memory, which had no huge pages there, and we
suspect that the kernel frees it before it closes the sockets. That would cost more at p99 than it gains at p95, so G1
stays. `--jvm-option=-XX:-UseG1GC --jvm-option=-XX:+UseZGC` selects ZGC.

## What failed

Setting the CPU threads' time slice to 20 ms with `sched_setattr`, so that other threads preempt them, raised the mean
from 44 to 65 ms on the shared machine. `SCHED_IDLE` changed nothing there. Neither was tried on the idle machine.

## Why the ratio of 1.5 is not reached

The idle figure is 8 ms, so the target leaves 4 ms. The idle queries run back to back, with warm CPU caches and
threads that have just run; the loaded ones arrive 500 ms apart. The client, which has its own cores, alone takes 1.7 ms
longer, and planning and tasks use 2.7 ms more CPU time. That uses up the margin before any waiting.

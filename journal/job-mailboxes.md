# A mailbox per job

## Problem

One lock covered every job of a master, and the event loops took it for each report. Laying out a join of 134,708 files held it for 1.3 s,
about an election timeout.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep the lock, and compute layouts outside it | Small | Encoding, dispatch and the loss of a worker still grow with the job |
| A mailbox per job, and a shared allocator of slots with waiters | Keeps the master's limit per class | A job releases and retakes its slot before a waiter wakes, so fairness needs a handover protocol |
| **A mailbox per job, and no shared slots** | Jobs share only counters | Tasks queue on the workers |

The master's limit per class had already stopped mattering. A job's first task on a worker needed no slot, and that task is now usually its
only one. A worker must also arbitrate between three masters anyway. It now grants fewer drivers when its slots are taken.

A job receives each version of the worker list as an event, so its view changes only between its own events. It applies all queued events
and then derives their consequences once.

## Reports of small jobs stay on the event loop

A report of a job with at most 1,024 splits, 32 workers and 64 KB of plan is applied at once, if the job's lock is free. With
`inline_reports` off, a lookup took 5.94 ms instead of 5.48, and larger queries did not change. Five other settings of the same run gave 5.09
to 5.59 ms, so this gain is near the noise ([method](worker-tasks.md#what-each-scheduling-change-gains)).

## At 1,000 workers

`SchedulerScaleTest` joins 1,000,000 files of a million rows on 32,000 simulated cores.

| Partitions | Tasks | Core use | Messages | Bytes | Heap beside the plan |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 64,000 | 9,578 | 98.1% | 34,167 | 218.5 MB | 34.8 MB |
| 1,000,000 | 9,578 | 98.1% | 34,167 | 218.9 MB | 34.6 MB |

Its workers have equal speed and its messages take no time, so the core use is that of the layout. Two costs still grow as a product: each
consuming worker gets every commit, and rendezvous hashing compares each file with each worker. Both run on the job's own thread.

## The master's CPU per lookup: not solved

The aim was to cut 2 ms. A CPU profile of lookups in one process (first compiler only, no frontend) was flat. Of all samples, the workers'
task threads had 36%, and the session thread 28%: Calcite 8, scheduling 5, the optimizer 2, parsing 1, split planning 1. Decoding messages
on all nodes had 11%. The plan was encoded three times, twice only to count its bytes. Removing one count saves 1.6% of the samples, which is
below what this machine can time. The rest needs reuse of prepared plans and generated codecs; neither is built.

# The recovery of bucketed copies fed itself

**Who found it.** A model-run benchmark of `aa1321f0` [on 420 workers](../wide-run.md#fourth-question), and the `worker-loss` scenario on 6.

**How it showed.** 28,000 of 206,000 tasks were retried, nearly all of them table scans, before any process was lost. `worker-loss` counted 4 reruns of finished tasks
beyond the lost outputs. Fault scenarios without a worker fault logged 119 missing buckets.

**Cause.** A task that runs on a worker without its buckets makes all workers scan the table, and that load makes further workers look slow or silent.
[Four defects](../wide-run.md#causes-in-the-scheduler) were known. Five more had the same effect:

| Defect | Fix |
| --- | --- |
| Any failure cost a task its preferred worker, also the loss of another worker's shuffle output | After its first lost input, it restarts on its holder. After other failures, it waits for the replica's holder |
| Each task of a suspect first failed on another worker, and then requested its own scan | One scan supplies all buckets of that worker, and a hedge starts it at once |
| The budget of hedged attempts counted one task for a whole scan | It counts the scan's tasks |
| A missing part restarted the running scans of all other parts and of new files | Only its own tasks restart |
| A scan task that had been skipped counted as recomputed when it first ran | It does not. This explains the count of `worker-loss` |

A bucket was also missed without any fault. A build replaced its part, and the worker deleted it 30 s later, although a slower job had planned to read it. In `WORKER_PARTITIONS`,
one such miss came 32 s after a merging build. A replaced entry now stays while a job that was on the worker by then still runs, for up to an hour, unless its space is needed.

A pending task with a failure is now also offered to the workers at every tick. It could wait without a limit if the only worker that it accepted was then avoided.

**Result.** Three clients repeated a join of two copies for 60 s on 9 workers of one core. Two workers were stopped for 95% of the time, and a random one for 0.7 s of each second.
Each version ran once, at a load average of 170 on 32 cores. All answers were right.

| Version | Queries | Tasks | Retried | Queries that scanned | Missing buckets | Builds; transfers | Median, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `7144cd23` | 65 | 2,795 | 538 | 28 | 43 | 24; 25 | 0.9 |
| Fixed | 22 | 946 | 41 | 3 | 0 | 0; 0 | 4.6 |

In one full test run of `a195f1c7`, the six fault scenarios logged 6 missing buckets beside 2,103 builds. Those 6 were not traced.

**Cost.** The two slow workers held both copies of some buckets, and now ran those tasks. A scan of this small table was faster. Hundreds of workers were not tested again.

**Test.** `ProjectionInputsTest`, `EntryStoreTest` and `CopyPolicyTest`.

# The margins of the full test run

## Problem

The full run failed now and then on unchanged code, and nobody had measured how near its tests come to their time limits.

## Measurement

One passing run of `.ci/run` on 64e5ce17 took 1,329 s on 32 cores, with builds beside it. The times are from each scenario's `history.jsonl`, in seconds.
A lag or recovery time is that of the last read that lacked the events, as in `LatencyChecker`.

| Scenario | Slowest statement | Slowest that must not fail | Lag without a fault | Recovery |
| --- | ---: | ---: | ---: | ---: |
| Limit | 90 | 90 | 30 | 60 |
| `WORKER_CRASHES` | 26 | 26 | 4 | 8 |
| `WORKER_PARTITIONS` | **72** | 22 | 5 | 7 |
| `MASTER_CRASHES` | 28 | 28 | 4 | |
| `MASTER_PARTITIONS` | 28 | 28 | 4 | |
| `BROKER_FAULTS` | 22 | 22 | 4 | |
| `BLOB_STORE_FAULTS` | 26 | 21 | 5 | |

`BLOB_STORE_FAULTS` had its fast case in that run. Its slow case, in which both remaining Garage nodes ask the silent one first, is the thinnest margin
of the suite; see [its entry](bugs/writes-waited-for-a-silent-garage-node.md).

The other fault tests ran eight at a time, beside the compatibility tests. `MixedWorkloadTest` had a lag of 2.4 s against 30 s, and a recovery of 1.3 s against 60 s.
No test of any module used more than 17% of its `@Timeout`. The margins of single `waitUntil` calls are not recorded. We kept the fork counts.

## The slowest query of `WORKER_PARTITIONS`

It is the self-join, after two of three workers were killed, and not during a cut link. That fault permits any failure, so a timeout there fails no run.
Two self-joins started together on the remaining worker, and took 55 and 72 s, against 1.9 s on the idle cluster. The 285 other reads of that period had a median below 1 s.
The worker [runs the job with the least CPU time first](bugs/shorter-jobs-starved-older-ones.md), and the closed-loop clients always have such a job. The oldest one gets a quarter of the queries' time.

We did not raise that share, because a runaway query would take it from all short ones. Jobs that have waited for 5 s now [get a further one](bugs/shorter-jobs-starved-older-ones.md#the-jobs-behind-the-oldest).

## Other suspected causes

| Suspicion | Finding |
| --- | --- |
| `TestPorts.takeBasePort` reuses a range on which a server still runs | Shown by `TestPortsTest`. It now skips such a range |
| `SegmentStoreTest` once found 1,616 reserved bytes after a replica's deletion | A race in the test. The peer deletes the file on an I/O thread, and releases the index's reservation on the thread of the request. The test now waits for both, so a leak fails it by its timeout |
| `FullWarehouseTest` once counted -1 data files | A race in the test. `InProcessCluster.countDataFiles` returned -1 if a file was deleted during its walk. It now walks again |
| `PlanningCancellationTest` needs each call to outlast 500 ms | Each call was still running after 10 s, and load only slows it. A faster algorithm would fail the test in every run |
| `HttpEndpointsTest` depends on the order of its tests | `@Order` fixes that order, and no module runs the tests of a class in parallel |
| `.ci/run` installs other client versions on a new machine | The clients and oracles are pinned, but most of their dependencies are not. A complete lock would fail on a mirror that lacks one of those versions, so we added none |

## On an overloaded machine

At load averages of 120 to 170, with the scenarios on 8 shared cores, queries did reach the 90 s: the self-join in statements that began before the first fault, and another query after a
restart of all nodes. The full run therefore needs a machine without other clusters.

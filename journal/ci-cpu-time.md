# The CPU time of the test suite

**Problem.** After [the phases overlapped](ci-time.md), the full run still took 1,836 to 1,938 s and 38,000 CPU seconds. No layout could shorten that, so the work had to shrink.

Unless stated, each figure is one run on 28 shared vCPUs at a load of 45 to 135, so differences below about 15% are noise. CPU times are from `/proc`, by thread name, and from async-profiler.

## Where the time went

| Part | CPU seconds | Largest shares |
| --- | ---: | --- |
| Fault scenarios, whose closed-loop clients use every free core | 18,900 | Workers: compilers 27%, G1 and method entry barriers 12%. Masters: 10 to 17% and 13 to 20% |
| `--fast`, which has the unit and SQL tests | 5,500 | C2 1,600. In the first minute of four classes, it took 35 to 48% |
| The other tests, on clusters of processes | About 12,000, by difference | The starts of 178 masters, 212 workers and about 60 brokers, at 9 to 12 s each. Each `cluster` command costs 1.5 s |

Wrong guesses: idle nodes cost almost nothing (under 1 s in 20 s), all Maven processes together 9% of `--fast`, and the kernel about a tenth.

## The scenarios had a product regression

They took 840 to 920 s, against about 400 s at `75268793`. Recovery was not the cause. Each scenario ran 255 to 841 builds of projections, 92% of them for parts below 100,000 rows, such as
a view of 101 rows or a table that is overwritten every few seconds. Each had 128 buckets and took 1 to 2 s, so one was nearly always running, and every step of a scenario waits until all clients have succeeded again.
Small tables must now [repay their builds](../docs/caches.md#projections). With that and the options below, `WORKER_CRASHES` reached its fourth fault after 206 s instead of 453 s. The two gains were not separated, and the [full run](#the-full-run) gained far less.

## Options of the test JVMs

CPU seconds, including about 10 for Maven. *Inlining* is `-XX:FreqInlineSize=50 -XX:MaxInlineLevel=6 -XX:InlineSmallCode=1000`. *Thresholds* are those of a master: C2 about 20 times later, and no profiles.

| Options | `PrivilegeTest` | `AggregateReuseTest` | Windows and hash aggregation | `CheckpointSimulationTest` |
| --- | ---: | ---: | ---: | ---: |
| Default | 106 | 174 | 102 | 115 |
| Parallel collector, at a higher load | 111 | | | |
| **Inlining**, at that load | 91 | | | |
| Parallel collector and inlining | 78 | 122 | 85 | 104 |
| The same with limits of 35, 3 and 500, at the higher load | 79 | | | |
| Parallel collector and thresholds | 67 | | 87 | |
| All three | 66 | 123 | 89 | 165 |

C2's time follows the size of a compilation unit, so less inlining saves most of what later compilation would, and hot loops still get C2. The Vector API forces its own inlining. Without profiles, a long simulation is 60% slower.
The collector gained nothing by itself, and limits derived from the heap size would have changed, so G1 stays. Maven's own JVM has the same limits, because C2 was 40% of the static analysis; that gain was not measured.

`--fast` then used about 3,900 CPU seconds instead of 5,500, and C2 in the tests of `master` 135 instead of 509. That run had a lower load, and fewer builds of projections.

The limits have a cost: no test runs the workers' default inlining, except those that start nodes without `TestCluster`. The benchmarks do, and they check their results.

## Nodes of tests

`RowChangeTest` and `KafkaSinkTest` together, with two masters, four workers and two brokers. The second run had a lower load.

| Nodes | Change | Before | After | By thread |
| --- | --- | ---: | ---: | --- |
| Workers | Inlining; no `AlwaysPreTouch` | 95 | 74 | C2 13 to 9; collector threads 8 to under 1 |
| Masters | Inlining; no warm-up of the planner | 100 | 71 | C2 13 to 6; warm-up 6 to 0; C1 19 to 16 |
| Brokers | Only C1, and two processors | 49 | 23 | C2 11 to 0 |

The workers' warm-up stays, because it is part of the time for which a restarted worker is absent. The scenarios' nodes now start with their whole heap: in a growing one, G1 began a marking cycle every 4 to 15 s.

## Class data sharing

| CPU seconds to start and run two statements | Without an archive, 4 runs | With one |
| --- | ---: | ---: |
| Master | 8.8-9.3 | 6.1 |
| Worker | 7.3-9.5 | 6.4 |
| Broker | 4.2-4.4 | 3.5 |

The full run creates the archives beside the scenarios, in about 70 s. Two attempts failed: the JVM resolves symbolic links before it compares classpaths, so a cluster's copy of the jars matched neither with equal
modification times nor in sorted order. The tests' clusters now start from a build of links. Users get no archive, because it is valid for one JVM build and one set of files, and costs a training run.
The commands gain only 0.2 of 1.7 s, since picocli's class files are too old to be archived. The AOT cache was not tried.

## The full run

`c227365b` passed in 1,549 s, so **the goal of 15 minutes is missed.** It was confined to 28 cores, and builds ran beside it.

| Phase | Seconds | Before, on 32 cores | CPU seconds used | Before | Stolen by the host |
| --- | ---: | ---: | ---: | ---: | ---: |
| Scenarios and static checks | 821 | 838-923 | 16,551 | 17,937-18,910 | 4,328 |
| All other tests | 699 | 889-1,080 | 14,360 | 18,363-20,538 | 2,786 |

Five scenarios ran at a time, and ended after about 495 to 820 s; `MASTER_CRASHES` was last, so the late start of the sixth cost nothing. In the first 90 s, the host took 31% of the CPU time, and the first fault came after 161 to 176 s instead of 46 s. Each scenario still ran 31 to 137 builds of projections, for 65 to 407 s in all.
Nodes of `fault-tests` used 21,200 of the 29,000 sampled CPU seconds, and the tasks' threads are only a third of a worker's. So the next gains are the product's fixed costs per statement and checkpoint: blob store requests, messages and Kafka polls.

### Test JVMs shared the CPU time of one node

In the first minutes of the second phase, the short tests of `PrivilegeTest` took 2 to 18 s instead of under 2 s, and the class 341 s against 70 s alone. Linux's autogroup scheduling divides the CPU time between sessions. `cluster start` gives each node its own, whereas
all 34 test JVMs were in the script's, together with Spark, PostgreSQL and the `cluster` commands for which the fault tests wait. In-process clusters with timeouts of 5 s can fail under that.
Each Maven build of that phase now has its own session. The effect was not measured before this entry. Nodes keep theirs, because the fault tests have latency limits.

## Tests that depended on timing

| Test | Cause | Change |
| --- | --- | --- |
| `ViewBindingTest`, a view that overflows the stack | With 3 MB, it planned once and overflowed once, as the JIT changed its frames. The new limits exposed that | 1 MB. It still overflows in the same recursion |
| Plans that use a sample, as in `WrongEstimateTest` | The planner waits 2 s for it | 60 s in test JVMs |
| `MergeOnReadTest`, concurrent increments | A client could lose all of its 15 attempts | It continues until one commits |
| `StagedCheckpointTest` | Three `cluster status` commands used a part of its 20 s | It computes the path |

Only the first had failed; the others were found by reading. A failed run now ends with each failure's message and causes, and with a scenario's last warnings.

## The whole run on an idle machine

With one Linux session per build in the second phase, `4ccdd7a9` passed its 4,040 tests in 1,060 s on 32 cores, in one run: 520 s of fault scenarios, then 509 s of the other tests. The target of 900 s is missed.
The earlier run of 1,549 s had 28 cores and much more stolen time, so the sessions' own gain is unknown.

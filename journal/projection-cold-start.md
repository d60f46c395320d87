# Projections on a new cluster

## Problem

In [the trial from a new load](trial-runs.md#from-a-new-load-again-e48a7434), the projections were complete after 247 s, but 22 of 32 heavy queries never finished.
The causes below come from that run's `stages.tsv`, its samples of `system.projections`, and the code.

| Observation | Cause | Change |
| --- | --- | --- |
| A part of 3 columns and 6 days was never used | The first q15 was the second request only for the files that the nightly join had scanned. Its plan needs 60% of its rows in parts, and got 7% | A demand names the coverage that its plan needs, and nothing less is built |
| Three statements stopped waiting with 3 of 11 parts built | They waited only for the route plans. For the events they were refused, because that useless part was being built and a projection ran one fixed series. A statement asked once | Each build is chosen from all pending demands when the previous one ends. A statement asks again after each wait, up to three times |
| Two statements that were planned *after* the last build shuffled 2 and 13.5 GB | Their plans were right. One of them lost its buckets 90 s **before** the kill, 19 s after its join had started. A read from a peer has a timeout of 2 s, after which the peer is skipped for 5 s in favour of the blob store. A bucket has no such source, so the read failed at once, and a miss that no report explains shuffles the whole part. That load caused the next timeouts | A bucket's read asks its replicas again with a timeout of 10 s, suspected or not |
| Second replicas lagged by minutes | The reconciler copies 8 MB/s per core under load, sent and received together. 10 GB on 8 cores need at least 310 s | The build writes both replicas |
| No part had over 96 of 128 buckets replicated at the end | The replacement worker was still filling its 32 shards within that budget. It is no defect of the builds | None here |
| After the kill, each heavy query scanned the whole table | A statement's cost was its share of missing buckets, so it never waited for the repair. But one missing bucket needs a scan of all files of its part | The cost counts that scan, so the statements share one repair |
| A part of 11 columns had a `use_count` of 0 | **It was used:** the second nightly join took 64 CPU-seconds instead of 173. A statement's second plan reported no use | It reports them. The build now runs in the batch class, and a waiting query preempts it |
| Queued jobs kept their plans for minutes | | A job that was queued for over 1 s is planned again, and takes the new plan if that reads further parts |

The timeouts are inferred: the run's counters show 62 misses, but not their reasons. The other possible cause is two attempts of one bucket; see below.

**Should the nightly join use projections?** Yes. Its second run would shuffle the same rows as the build, and on real nights five of its six days are those of the night before.

## What a build costs

4 workers of one core on one overloaded machine, Garage, freight scale 4, after two earlier builds in the same processes. Bytes are exact; CPU times are single runs.

| Part | Rows | Task CPU per row | Stored per row and replica |
| --- | ---: | ---: | ---: |
| Events, 5 columns | 40.0 M | 126 ns | 6.8 bytes |
| Route plans, 5 columns | 5.2 M | 350 ns | 12.9 bytes |

A row crosses the network twice: in the shuffle, at about 7 bytes between hosts, and to the second replica. No design with two replicas on other workers sends less.
At the trial's 12 ns per byte, that is 165 ns for a row of the events, so all parts need about 510 core-seconds, or **64 s of 8 cores** (calculated). The profile is flat: 20% copies rows and 7% sorts.
So the gain is in building each row once, and in shuffling nothing beside the build.

| `bench mixed`, 60 s of warm-up at 1 query/s, one run each; MB | Before | After |
| --- | ---: | ---: |
| Second replicas: copied later; written by the builds and sinks | 343; 13 | 6; 353 |
| Replicas of shuffles | 352 | 83 |
| Sealed segments | 1,073 | 989 |

A build's shuffle no longer gets a replica, because only a scan precedes it and the buckets are replicated. That is the second row's own gain.
**This size did not reproduce the overload:** each table is one part, and its build takes seconds. The unit tests replay the trial's order of demands instead.

## Options

| Option | Outcome |
| --- | --- |
| Give the remaining parts the columns of a later demand | Chosen. Half of all seeds start with two of q14 or two of q15, and the other template would have rebuilt every part. It arrives about a minute into the builds, so now only the first parts are built twice (calculated) |
| Add a column to a stored bucket | Not built. A bucket would need each row's source position, about 3 bytes or 45% more in every build. Without it, the column needs its key and an order, which is a narrow part |
| Build at the first query | Not built. It saves the first heavy query's shuffle, about 190 core-seconds, and starts 30 s earlier. But it knows only its own columns, which doubles the expected rebuild to about 160 core-seconds (calculated), and a query that runs once would pay four times its cost |
| Build at the first batch job that shuffles a whole table | Chosen after the trial below |
| Copy second replicas after all builds | Parts would be usable a quarter earlier, for the same work. But a kill in between costs a scan of the whole table, on a cluster that is working off its backlog |
| Keep parts across deletion vectors | Not built. Positions cost as above. Subtracting the deleted rows by value needs no positions, but erasure must rewrite the buckets anyway |

Once parts are replaced one by one, old and new ones have different boundaries. Choosing the largest first then left gaps, which were built a third time. A scan now also tries the selection without superseded parts.

## The trial after these changes

`87608c35` on 8 separate workers, from a new load with seed 73; one run. It has other changes too, so no gain here is this entry's alone.

| | `e48a7434`, seed 71 | `87608c35`, seed 73 |
| --- | --- | --- |
| First heavy join; projections complete, s | 42; 247 | 90; 365 |
| Rows built twice or never read | 91 million | None |
| Heavy joins that shuffled a table | All 5 that finished | None |
| Buckets built again after the kill; misses | 128; 62 | 0; 8 |
| Unfinished statements | 33 | 0. The backlog was gone at about 500 s |
| p95 of the measured 300 s, which start at 300 s | Infinite | 45.9 s; the heavy queries after 500 s took 3 to 12 s |

**The cluster now recovers, but the builds took 275 s against a limit of 64.** They needed 317 task CPU-seconds. All tasks together got 36% of the cores, and the builds under half of that;
the compiler, the first nightly join and the other queries took the rest. On the idle cluster, a part of the events took 7.5 s instead of 17 to 38.

No heavy query scanned a table after the kill. The 8 misses match one live query, whose part of a view became invalid a moment after its build; it took 1.1 s instead of 0.6.

Serially on the idle cluster, q14, q14, q15, q15 built both tables twice, for 504 and 633 busy CPU-seconds. Only overlapping demands are merged, so **a later column still costs a rebuild.**
A column could be added without stored positions if both builds shuffled a tie-breaker and sorted by it. That adds about 10% to every first build and halves the second; at the expected 20% of rebuilt rows it gains nothing.

Three changes followed.

| Finding | Change | Gain by itself |
| --- | --- | --- |
| The first nightly join shuffled all route plans for 44 CPU-seconds, and the build did it again for 87 | A batch job that would shuffle a whole table, of at least 256 MB per core, builds it at once. A query lets such a build finish if it is a third of what the query lacks | Scale 4, a full join of 10 columns, warm workers, one run each: the shuffle took 28.6 CPU-seconds, the build with the join 38.5, and a repeat 4.7. Two runs cost 43 instead of 67, and a single one 1.35 times as much, with 0.9 GB more sent |
| A build's scan had fixed tasks, so each part waited for its slowest worker | Workers claim it, like any scan | Not measured |
| Late tasks are repeated, so two attempts could write one bucket at once. Their pages would mix on both replicas and fail the checksums. This comes from reading the code | The stage that stores buckets is never repeated while it runs | Not reproduced |

`fe9258ad` has all three, and faster kernels and plans, whose gains are not separated. The same machines and arrivals, without the kill; one run:

| | `87608c35` | `fe9258ad` |
| --- | ---: | ---: |
| Waiting heavy joins released, s | 366 | 272 |
| Backlog gone, s | About 500 | About 340 |
| A part of the events under load, s; its task CPU-seconds | 16 to 38; 19 to 23 | 11 to 18; 15 to 18 |
| First nightly join: s; shuffled GB, before compression | 355; 12.4 | 407; 4.1 |
| Second nightly join, which builds its 11 columns, s | 230 | 90 |

The first nightly join built half of the route plans before any query asked, and the rest by 238 s. It ends later, because its own scan starts only then.
The builds of the events still took 163 s for 182 task CPU-seconds, so they got a seventh of the cores as tasks.

After a restart of all workers, only 112 to 118 of 128 buckets had two replicas. A worker's first repair skipped the peers that were not live yet, and the next one came 5 minutes later.
It now tries those shards again every 5 s. A test shows that defect, but not that it caused the observation.

## Small tables

Each fault scenario ran 255 to 841 builds, 92% of them of under 100,000 rows, in tables that change every few seconds. A build's cost there is its 128 buckets.
Each bucket now counts as a shuffle of 64 KB, which statements must have shuffled before the next series adds a part. One statement on a large table repays that, and the first series needs nothing.

## Declared keys

`bucketed_by` is a table property of field ids, and means a projection that is built without a statement.

| Option | Outcome |
| --- | --- |
| Iceberg's `bucket` partitioning | It exists. Its count is fixed, it multiplies a day's files, and its tasks ignore the placement map |
| The load writes the buckets | Every writer, sinks included, would need a second output and its commit. A separate build reads the new files from the shard stores, so it adds only their scan |
| **A demand from any master that has the table's metadata in its cache** | Chosen. Polling all tables would read the metadata of every view after every checkpoint |

At the trial's density, all 14 columns with both replicas do not fit beside the table. A declaration then only saves the wait for the second statement. On one machine at scale 4, three declared tables had their projections within 15 s of the last load, and the first q14 read them.
Such parts have no run column, because no filter is known yet, so q14 decodes all events instead of an eighth. It was not timed on separate machines.

## Eviction

The stores evicted single buckets in the order of their use, and each missing bucket costs a scan of its part. The leader now keeps all parts within 60% of the stores, by their saved work per byte.
The saving is the optimizer's estimate in shuffled bytes, because nobody measures the execution that did not happen. It is covered by a unit test, and was not run on a full cluster.

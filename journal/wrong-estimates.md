# Wrong estimates, and values known only at run time

## Problem

Three skewed, correlated filters kept 85% of 40 million rows, and were estimated at one in 240,000. Every driver then spilled the whole
broadcast: 49 s against 4 s, and growing with the cores. The same error sends an aggregation to one task. Text counted as 28 bytes whatever its length.
`NOT IN` and pure range joins were broadcast at any size. A bound from a subquery or calendar pruned no partition.

## Estimates of filters

| Option | Decision |
| --- | --- |
| Broadcast only if an upper bound fits | Not built. Without frequencies the bound of any filter is its table, so one customer's shipments would never be broadcast |
| Frequent values, stored by the writer | Not built. They miss correlation and `LIKE`, existing and registered tables lack them, and erasure would have to reach them |
| A stored sample | Not built, for the last two reasons |
| A sampling job for each query | Not built: an ad-hoc query would pay a job's latency each time |
| A sample that a master reads on demand, and keeps in memory | Chosen. No stored format, and a later query costs 4,096 evaluations |

The sample has 32 blocks of 128 rows, because each block costs a request. Blocks misjudge clustered values in both directions. So the sample only raises an estimate,
the best block does not count, and a difference below a factor of two is ignored. Plans for uniform data thus stay as they were. A filter on one day
leaves too few sampled rows to show that two other columns are correlated, so conjuncts are intersected only while rows remain.

The price is that an estimate that is too high stays. It costs a shuffle, which is linear.

## Estimates of joins: restart instead of a mutable stage graph

No sample of one table shows that the selected customer has most shipments. The design called for replacing the stages that have not started.
A restart was built instead: the coordinator only reports that a stage has exceeded a row count, and the master plans the statement again with the observed error as a factor.
The factor is keyed by the subplan's scans, so it also changes the join order.

| | Mutable graph | Restart |
| --- | --- | --- |
| Finished stages | Kept | Lost |
| Can change | What follows the finished stages | Everything |
| Retries | Must log and repeat each decision | Each plan is an ordinary job |
| Scheduler | Rewritten | One future |

The loss is bounded, because a restart needs a predicted saving above the CPU time so far, and is usually small: the check fires at the first committed tasks of a build side.
A new plan that still has the exchange is discarded, and the limit is raised by half.

## Subquery values

A job during planning finds the minimum and maximum of the small input. They become constant bounds, so file listing, derived data, durable jobs and conflict checks need no change.
The subquery stays in the plan. Replacing it by its value would save its second execution, but a row change would then have reads that no scan shows.

## Measurements

8 million rows per table, 2 workers of 2 cores with pools of 256 MB, on a machine with a load average of 70. Seconds; the range of three alternating runs, and one run for the last column.
"Good estimate" is a query with the same rows and a filter that is estimated well. These are the cases for which the mechanisms were built, not an independent workload.

| Query | Good estimate | Both mechanisms | Restart alone | Neither |
| --- | --- | --- | --- | --- |
| Join below three correlated filters | 0.94-1.05 | 0.82-1.07 | 1.12-1.34 | 3.85, with 728 MB spilled |
| `GROUP BY` below them | 0.41-0.75 | 0.34-0.47 | 0.47-0.55 | 0.97 |
| Join with the one hot customer, which no sample shows | 0.77-0.90 | 0.96-1.11 | 0.80-1.05 | 2.90, with 769 MB spilled |

So the restart gives most of the gain, and the sample saves the restart: about a quarter of the time here.

**Costs.** The first plan that sampled three columns took 1.8 s on a cold master, against 0.05 s for the next. It read the columns in sequence; they are now read
concurrently, which was not timed. A short join with a sampled filter took a median of 24.9 ms, against 23.6 ms with all three mechanisms off (200 alternating runs).

A scan of one of 200 daily partitions reads as many rows with a scalar subquery or a calendar join as with a literal. With 6 million rows per side, `NOT IN` reads 30 million rows
and a range join 24 million, on 2 cores as on 12, without spilling from pools of 128 MB.

## What failed

- A statement with a planning job or a restart had no stages under the id of its row in `system.jobs`, and only its last execution's counters. Its last query now has that id, and the counters add up.
- A statement that requests a projection is optimized twice, and kept the checks of its first plan. A stage id was then out of range. The random queries found it.
- The expected danger of the sample was a wrong correction. The observed one was its timeout: at a load average above 200, a plan apparently did without it, and the restart corrected that plan.

## Open

- A write of a durable job is never restarted, and a partitioned exchange is not checked. It keeps its partition count and build side.
- The observed size is a lower bound, so the second plan can have too few partitions.
- Bloom filters do not cross stages; the semi-join reduction does that for up to 2 million keys.

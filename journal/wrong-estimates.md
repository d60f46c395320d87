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

The machine's load average was between 100 and 230, so these are counters, not times. 6 million rows per side, on 12 and on 2 cores:

| Join | Rows read on 12 cores | On 2 cores |
| --- | ---: | ---: |
| `NOT IN` | 30.0 million | 30.0 million |
| Range | 24.0 million | 24.0 million |

Nothing spilled with pools of 128 MB. In that run the sample of the underestimated join was not used on 12 cores, presumably after its timeout, and the restart corrected the plan.

## Open

- A write of a durable job is never restarted, and a partitioned exchange is not checked. It keeps its partition count and build side.
- The observed size is a lower bound, so the second plan can have too few partitions.
- Bloom filters do not cross stages; the semi-join reduction does that for up to 2 million keys.

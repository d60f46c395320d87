# Top-N from a table's frequent groups

## Problem

In [the trial](trial-runs.md), two of the three heavy queries rank millions of groups.

- q16 counts the delayed events of each customer and route. It [already scanned only once](task-cpu.md), but that is 8.6 GB of four columns and 22 to 29 CPU-seconds on 8 cores. Its threshold and time range differ in every execution,
  so no [partial aggregate](aggregate-reuse.md) can be reused.
- q15 sums by consignee above a join. Its partial step removes 3% of the rows, and the rest is up to 928 MB of shuffle, which costs 10 CPU-seconds beside 18 in tasks.

The 100 results of q16 have 3.5% of the rows, and they are nearly the same groups each time. That share is the limit for any plan that must evaluate a new condition on rows.

## Options

| Option | Result |
| --- | --- |
| Filter by the condition first, and read the other columns for the result in a second pass | Calculated: it reads the keys twice, and saves at most 30% |
| A projection sorted by the group keys | Calculated: a further shuffle of the whole table, 25 s per core, in a cold start that is already overloaded. The largest pair has 0.3% of the rows, which no bucket can hold on a large cluster |
| A heavy-hitter summary in each split, without state on the masters | Calculated: the splits' bounds add up to about a 35,000th of the rows. A condition that keeps 4% needs a 160,000th |
| **One set of frequent groups and one bound per table, and copies of their rows** | Built |
| Partial aggregates per key and projection part, for q15's first aggregation | Calculated, not built. They would save about 0.3 CPU-seconds and 480 MB per core and execution, and take 130 MB. In memory they displace columns that are read as often per byte. On disk they gain a quarter of q15, or 1% of the mix |
| Sort q10's distinct pairs, so that the shuffle stores differences | Calculated: 2.6 bytes or 29 ns less per row on separate machines, for a sort of about 15 |

## Design

1. The first statement only records which files it found. The second, if half of the rows are still in those files, samples 8 to 64 million rows and keeps the hashes of the 32,768 most frequent groups.
2. For a count, it also scans the keys once, and keeps the largest of 524,288 hash buckets of the *other* rows. No filter, condition or deletion can raise a group above that. New and changed files are scanned alone, and their maximum is added.
3. The plan aggregates only the frequent groups, and ranks them together with a row that stands for the bound. Above a join, 65,536 bucket totals of the same execution stand for the other groups.
4. If the top-N selects a bound, the job fails before its first row, and the statement starts again with the ordinary plan.
5. A scan with the filter for the frequent groups writes the passing rows of each split to the worker's disk, and later scans read those. No master knows these copies.

We chose a failing check over a fallback inside the plan. The earlier rewrite has 16 stages, of which four usually read nothing, and above a join it would need two more copies of the join. The new plan of q16 has 2.

The masters send each other their summaries, because three masters would otherwise each need two executions of a query that arrives once a minute.

## Measurements

Freight scale 8, 3 workers of one core and 1.5 GB, local files, on a machine with a load average of 20 to 110. Each range is that of three medians of six executions with new parameters, and each execution
alternated with one under `disabled_rewrites = 'frequent_groups'`. All results were equal. "Read" counts the bytes of the workers' read calls.

| q16, repeated | Task CPU, ms: off | on | Read, MB: off; on | Restarts in 18 |
| --- | --- | --- | --- | ---: |
| Without the column cache | 1,314-1,334 | **451-584** | 686-719; 128-133 | 2 |
| The same with 16,384 groups | 1,420-1,580 | 520-593 | 686-719; 108-197 | 4 |
| 16,384 groups, with the column cache | 974-1,088 | 307-420 | 0-2; 1-19 | 4 |
| 16,384 groups, with neither that cache nor the copies | 1,329-1,378 | **1,688-1,950** | 686-719; 660-700 | 4 |

With the restarts, the means of the first row are 501 to 906 ms, against 1,289 to 1,362. **All of the gain is that of the copies.** Without them the plan is slower than the old one, because the test for the frequent groups costs more than the old bounds.
Its probes had 12% of a profile, and now run in a pass without branches; that was not timed.

| q16, executions from a new start, without the column cache | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Task CPU, ms | 1,476 | 8,736 | 2,071 | 1,159 | 568 | 731 |
| Copies, MB | 0 | 176 | 222 | 245 | 249 | 258 |

The first execution is unchanged. The second runs three jobs in code that is not yet compiled, and they are repaid after about ten executions. The copies take 2.2 bytes per row of the table. They grow afterwards,
because a second replica that claims a split stores its own.

| q15, on projections, without the column cache | Off | On |
| --- | --- | --- |
| Task CPU, ms | 1,116-1,199 | 1,133-1,149 |
| Shuffled, MB | 44-55 | 2.6 |

**q15 saves no CPU time in tasks,** because the bounds cost as much as the partial step did. None of 18 executions restarted. On 8 separate machines, it shuffled 29 to 43 MB instead of 335 to 928.

## Two smaller changes

| Change | Its own gain |
| --- | --- |
| A semi-join reduction scans the keys of a small table again, instead of reading all columns of the build side's stage. Workers can then cache its hash table and the partial aggregates above it | q05 has 2 stages instead of 3. Not timed |
| States that must be shuffled by a join's key are shuffled before the join adds its columns | With the first change, q13 shuffled 3 to 15 MB instead of 8 to 21, for other parameters. Not timed apart from new kernels |

## What failed

- **Building the copies in the background,** like sorted copies. Locally they were complete within seconds. On 8 separate machines under load, a build waited about 200 ms for the batch class and read its split a second time.
  16,000 builds took 99 CPU-seconds, a third of the splits still lacked a copy after three minutes, and q16 took 11 to 14 CPU-seconds. The scan that misses a copy now writes it. **That version has not run on separate machines.**
- **A million buckets for the bound.** The partial step gave up, and shuffled 14 million rows instead of 1.6. Half as many loosen the bound by about a quarter.
- **16,384 groups.** We calculated a bound of a 200,000th of the rows, and measured a 125,000th with a million buckets: the sample misses some groups, and the events of a shipment share a bucket. A simulation at scale 17 gave
  1,381 rows for 16,384 groups and 924 for 32,768, which have 19% and 22% of the rows. Only the second suffices for the most selective condition.
- The list of hashes was compared with the unknown bounds of every row group, which took a fifth of the time, and was compiled again for every split.

## Limits

- The top-N must be the last step, and its keys stored columns of one table. A `sum` of a column of one table has no stored bound.
- A restart wastes the first job, and a table whose files all get new deletion vectors starts again from step 1.
- Copies and summaries survive no restart, and the copies have no replica.

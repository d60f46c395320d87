# Reuse of partial aggregates

## Problem

A dashboard query over 30 days at scale 68 reads 227 million rows and takes 0.5 to 2.6 CPU-seconds with its columns in memory. Ten per second need about three times
the cluster's four cores. Caching results does not help, because both ends of the range move.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Unit | A split, which has a stable owner | A file is spread over workers. A task's splits change with the range |
| Key | SHA-256 of the fragment, its builds' splits, the time zone and the conjuncts that the split's statistics do not prove; then the split with its deletion vector | Table versions, which every append changes |
| Computing one split's states | A new instance of the fragment's operators. Up to eight are open while they wait for reads | One pipeline that is flushed at each split's end is cheaper, but stores wrong states if any operator buffers rows, as a spilling join does |
| When to store | From the second job with the same key. A first job pays for two digests per driver and runs the ordinary operators | Always: see the second run below |
| Many groups | A fragment stops storing once a fifth of its recent splits exceed the limit, so usually after one | The planner's estimates |
| A footer that is not cached | The split is scanned normally | Waiting for it would make the morsel supply asynchronous |

## Measurements

Four workers of one core and 3 GB at scale 68, on a shared, busy machine. Each query covers 30 days and a small second table, and its range starts a second later each time. Cells
are CPU-seconds of the worker processes, JIT and GC included. There is one cluster per variant, so these are not alternating runs. The first five results of each query were equal in both.

| Groups | Run 1, off; on | Run 2, off; on (stores) | Runs 3-5, off | Runs 3-5, on | On, median after 30 runs |
| --- | --- | --- | --- | --- | --: |
| 6 event types | 12.1; 13.4 | 1.7; 3.9 | 1.0-1.2 | 0.18-0.35 | 0.06 |
| 2,000 hubs | 5.7; 6.2 | 1.5; 2.8 | 0.8-1.0 | 0.19-0.81 | 0.09 |
| 720 hours | 7.1; 6.8 | 1.8; 2.6 | 1.4-1.5 | 0.17-0.29 | 0.07 |
| Segments of a million customers | 9.6; 8.9 | 3.1; 9.7 | 2.3-2.6 | 0.28-0.33 | 0.07 |
| Carriers, 1% of the rows | 4.5; 3.7 | 0.7; 2.0 | 0.5 | 0.26-0.35 | 0.10 |

The last column took 30 to 60 ms, with outliers up to 0.37 s. **Storing costs up to three times an ordinary run**, most where the plan aggregates by customer before the join, because that
then reduces only one split's rows. So reuse pays from about the fourth run. On a hit, merging states has about 20% of a worker's samples, the JIT 22%, and digests 6%.

`bench mixed --preset demo --scale 1 --dashboard-rate 5` passed every check with a worker kill. The dashboard load has not been run beside the dense run.

## Mistakes

- The first version allowed only broadcast joins anywhere in the fragment, which excluded builds that join two dimension tables, and it had no unions.
- Each driver decides for itself whether to reuse. The merge of a task's drivers assumed that all take part or none, and lost groups otherwise.
- A join with an empty build never opens its scan, so a queued morsel was offered to new pipelines forever.

The seeded test found neither of the last two; reading the code did.

## Open

- A build that another stage computes has no identity on the worker. The master could send a digest of that stage.
- Digests could be computed once per stage, and the states of a file's splits merged into one entry.
- `bench sql` disables reuse, because its later rounds would otherwise measure only this cache. `bench mixed` does not: pass `--disable-features aggregate_reuse`.

# Projections on shards

## Problem

On 40 separate one-core workers with 170 million events each, [bucketed copies](derived-data.md) took 11 minutes to build, and the median query took 83 s meanwhile.
They had their own placement, with about one bucket per core, so:

- Every restart of a worker discarded its buckets, and growth from 40 to 200 workers changed the bucket count and rebuilt everything.
- A worker that was avoided or lost doubled the work of one peer, and a task that left its bucket's holder made all workers scan the table.
- One leader thread built 84 parts in turn, in the batch class, while each heavy query shuffled the same rows again and left the builds a fifth of the cores.

On 8 such workers under the main job's load, 0.7 GB were built in 10 minutes, and no query ever read a copy.

## Decision

| Question | Choice | Reason |
| --- | --- | --- |
| Where is a bucket? | It is one object in the [shard store](shard-store.md), and a part has one bucket per shard | Restarts, second replicas, fills, direct reads, reads from a peer and eviction are then written once |
| Who may run its task? | Any worker. Replicas claim it first, and others read it from a replica | A misplaced task costs one bucket's bytes instead of a scan. Five ways of keeping tasks on their holders were deleted |
| Who knows the parts? | The masters' log. Workers delete the buckets of a part that it lacks | A worker that returns after an erasure needs neither the part's file list nor a lookup of each file |
| When is a part built? | At the second statement, which waits for it | Its rows then cross the network once for all concurrent statements |
| In which class? | Interactive, with a CPU share of its own and twice the default weight | Statements wait for it, so it must not wait for them |
| How large is a part? | A million rows per bucket | About 6 parts instead of 66 for the events, and a column of a bucket is about 1 MB |

A statement waits only if its scan and shuffle, plus those of the earlier statements that did not wait, cost at least a tenth of the remaining build.
A projection is built only for statements that shuffle at least a sixteenth of the rows that they scan: q06 shuffles fewer, and its build would not have paid back.

## Options that were only calculated

| Option | Why not |
| --- | --- |
| Make the query's own stage write the buckets | Concurrent statements would each build, and a cancelled one would leave a partial part. A shared job that they await moves the same bytes |
| Keep 64 partitions inside a bucket, and split files when shards split | With 25 shards per core, a partition's column would be 20 to 40 KB. A direct read of 64 KiB costs 1.7 ns per byte, and one of 1 MiB 0.3 |
| Two or four buckets per shard | Better balance after growth, but a shuffle's blocks shrink as much: at 200 cores, a producer's buffer would hold about 120 rows per partition with two |
| One part per table | Any changed file would invalidate all of it, and a scan of six days would read ninety |
| Extend a part by a column | The new column must be shuffled with the key and a row id, which is as many bytes as a separate narrow part |

The bucket count stays when the cluster grows. Bucket `b` then goes to one of the shards that descend from shard `b`, chosen by a hash, and parts are rebuilt beyond eightfold growth.
After fivefold growth a core has about five buckets, so the balance depends on claims between the two replicas. That was not measured.

## Format

A bucket is an index and then its *extents*, column by column. An extent is up to 16 blocks of one run of one column, and is the unit that is read, checksummed and cached in the
memory pool. Readers decode from those arrays, where the mapped files needed a copy and a checksum for each block in every query.

Two builds of one bucket, such as a repeated task's, have the same rows in another order. The extents' checksums keep a reader from applying one build's index to the other's bytes.

## Wrong guesses

- We first let each stored bucket carry its part's description, so that it would survive a restart. At 30 TB that is 640 KB of file ids per bucket.
- When the cluster grew in a test, two of 128 buckets were built again although they were never lost. A worker had reported a filled shard before the buckets in it, and the
  map made it the only known holder. It now reports its buckets first.
- Skipping by the run column failed with 40 values: values beyond the 16th share a run, whose bounds prove nothing. The old scanner then decoded only the filter's column, but this one
  loads whole extents in advance, and read 25 of 40 rows of every column. Each value that a block can have is now tried against the filter.
- Deciding for each input stage whether it has parts could have counted rows twice, if a master learned of a part between the layouts of two inputs. One decision now covers all inputs.
- Builds first ran as ordinary queries, because least attained service would put them behind other queries and ahead of batch jobs. In [the trial](trial-runs.md) two builds got 9 CPU-seconds
  in 60 s, because the queries that did not wait for them kept the cores busy.
- The first rule for waiting compared only the shuffle with a quarter of the build. q14 and q15 shuffle few bytes and scan many, so they never waited.
- A part was refused only if one bucket exceeded its share by 16,384 rows. A table with many small parts hid a frequent key in all of them; the tolerance is now 4,096.
- The uncommitted files of a transaction could enter a part. They now enter none.
- With claims, each bucket of a shuffle was one request to each producer. The buckets of one claim now share their requests.

## Limits

- A part has no row positions, so a deletion vector invalidates it, and a sparse `DELETE` invalidates all parts.
- A shuffle into buckets has 16 to 32 partitions per core, and a consumer sends each producer one request per claim. Grouping them by worker would need a map version in the plan.
- A master still lays out the scan of all covered files, in case a bucket is missing. That grows with the splits.

[A later entry](projection-cold-start.md) changes how builds are chosen, replicated and evicted, and adds declared keys.

# Preparing and ordering table commits

## Iceberg's operations on a staged file system

Views commit every two seconds. In a trial, an append through Iceberg's own table operations took 56-73 ms in a local
directory without fsync, and 28-36 ms with same-thread executors, because its task runner polls every 10 ms. On a blob
store each of its files would also be a separate, consecutive write of 20 ms or more.

We considered writing manifests ourselves, and kept Iceberg's operations, so that sequence numbers, row lineage and
manifest merging stay its problem. They run against a `FileIO` that holds new files in memory, and all files are written
concurrently at the end. Parsed manifests are cached by path, so a new version costs only its new manifests.

A row-level change rewrites the manifests of the files that it touches, so their target size is 128 KB and not 8 MB.
With up to 6,000 files, the median commit then varies between 12 and 40 ms, fsync included. Targets of 64 KB and 32 KB
gave 23-43 ms against 23-54 ms in one run each on an overloaded machine: no clear difference, so we left it.

Expiry does not use Iceberg's file cleanup. It is a set difference of paths over the manifests that differ, which also keeps
a Puffin file until the last of its deletion vectors is gone.

## Distinct counts

Iceberg's statistics files would add a write to each commit and a read to each plan. Writers instead return a 512-byte
HyperLogLog sketch for each column, merged into a table property. Deletes cannot shrink it; the estimate is capped by
the row count and the value range.

## Starvation

A commit is a compare-and-swap, retried after a conflict. In a fault-free test on Garage, a transaction of two
inserts did not commit for 88 s while two other clients appended every 2 s: it needed longer to prepare than they
did, so it lost every round.

| Option | Drawback |
| --- | --- |
| Randomized backoff | The long commit still needs a gap that steady writers never leave |
| A lock for every commit | A second log entry for each write, and correctness would depend on lock expiry |
| Tickets after the first conflict (chosen) | One more log entry under contention |

A ticket is an entry in the metadata log, ordered by its index. A commit that sees tickets for its tables queues behind
them. Tickets are advisory, so one of a lost master is simply removed. Stream checkpoints did not queue at first, so a statement that
took longer to prepare than the checkpoint interval starved on a sink's table; [they now do](row-changes.md). To shorten its
preparation, a statement now prepares its commit and the expiry together, with one round of writes instead of two and a listing.

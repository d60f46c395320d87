# Objects per checkpoint

## Problem

300 windowed views on 50 sources, with 8 events/s per source, lag by more than 30 s on three Garage nodes that fsync to one disk. A write takes about
1 s there, whatever its size, so the limit is the number of requests.

A checkpoint of one view writes a state file and a data file for each of its 3 key groups, and about 3 files of Iceberg metadata. An idle view writes none.

## Options

| Option | Objects per view, computed | Cost |
| --- | ---: | --- |
| As before | 9 | |
| Pack the state files of a job and worker | 6.5 | A format change, reference counts, and erasure of one view within another's object |
| **One key group for a small view** | 5 | None: rescaling exists |
| Both | 4.5 | |

Packing only the state would add 10% to the chosen option.

## Results

Each row is one run of 60 s, in this order. The machine and its disk were shared, with a load average of about 50 and more during the last two runs.

| Rule for merging key groups | Lag p50 | Maximum | Longest checkpoint |
| --- | ---: | ---: | ---: |
| After 2 checkpoints whose writes take over 1 s | 18.3 s | 33.2 s | 21.4 s |
| Never (`key_group_merging` off) | 20.9 s | 34.9 s | 19.9 s |
| **If the cluster runs 64 outputs** | 15.4 s | 24.6 s | 13.1 s |
| Never | 29.4 s | 59.3 s | 43.6 s |
| **If the cluster runs 64 outputs** | 21.2 s | 37.8 s | 20.7 s |

The first rule was the wrong guess. Two slow checkpoints already exceed the promise. It also had to tell a slow store from a slow worker. The
number of outputs is known before any overload, and with few outputs the request rate is no limit. The threshold of 64 was not tuned.

The maximum falls by about a third, but **the promise of 30 s held in only one of two runs**. Of the remaining 5 objects, 3 are the master's.

## Packs

The remaining objects must be files of an Iceberg table, but nearly all of them are garbage within a minute, and only Crossdock has read them by then.

| Option | Objects per checkpoint of 6 views on 3 workers, computed | Cost |
| --- | ---: | --- |
| As before | 30 | |
| The newest metadata and small state in the log | 6 | About 3 MB/s through Raft for 300 views, and erased values in its log |
| **One object per node for all small files** | 4 | Files that live longer must be written later |

A file's path names its pack, so workers need no index. A reader tries the file's own location first, so an old file costs nothing more. After 90 s the leader
writes the files that are not garbage, and deletes the pack. The REST catalog writes those of a version before it returns that. Deletion and unpacking would race,
so a pack holds back all later garbage, as a reader's lease does. That replaces the reference counts that had argued against packing, and bounds the delay of an erasure.

A checkpoint needs every acknowledgement, so only a worker's last one waits for its pack.

| 300 views | Lag p50 | Maximum | Longest checkpoint |
| --- | ---: | ---: | ---: |
| Without packs: the two runs above | 15.4 s; 21.2 s | 24.6 s; 37.8 s | 13.1 s; 20.7 s |
| **With packs:** one run of 150 s, at a load average of 50 to 150 | 3.6 s | 11.6 s | 9.4 s |

The workers made 2.7 writes per checkpoint. **The maximum misses the target of 10 s, and the runs did not alternate.** The masters are now the limit, with 3.3 cores.
Their profile is flat within Iceberg's commit, except that 15% fetched metadata that the cache of 16 MB had evicted. The cache now follows the heap; that gain was not measured.
Garage still used 2.8 cores. The likely causes are the deletions of files that were never written, and 15 directory listings per output and epoch.

The fault scenario `BROKER_FAULTS` and five classes of stream tests passed with packs forced on and kept for 6 s.

## State on a peer instead

The commit "Replicate snapshots to a peer, for a measurement" sends state to another worker instead of the blob store. It has no restore and no fsync, so it bounds the gain.
Six views on Garage without packs, in alternating runs of 25 s on a busy machine:

| State goes to | Median checkpoint | Lag p50 |
| --- | --- | --- |
| The blob store | 1.37, 2.04, 0.93 s | 2.7, 3.6, 2.5 s |
| A peer | 0.64, 0.61, 0.90 s | 2.1, 2.0, 2.4 s |

The guess was no gain, because a view's data files go to the blob store at the same time. It was wrong: half as many requests made each faster. But a peer removes at most one
of a small view's five objects, where packs remove over four, and it needs an inventory and repairs. Packs were chosen. They might gain as much for six views; that was not measured.

## Key groups after a loss

Placement balanced the workers anew in each epoch. With 16 key groups on 5 workers, a loss moved 6.5 of them on average over 50 seeds, and each moved one reads its state from the blob store.
The master now remembers the owners, so only the lost worker's 3.2 move. The others still return to the last checkpoint, from their local files.

## On 200 workers

In one run of `49bc4c13` beside the nightly join, the first checkpoint after a kill took 2.6 s, against 11.4 s for `20858241` on other machines. **Freshness p99 was 14.2 s,
against a target of 4 s.** That run has too few outputs for packs. A write took 0.6 s on average, and a checkpoint waits for the slowest write of the workers and then for
the slowest of the master. Overlapping checkpoints, or packs for every job on a slow store, are untried.

# One logged placement map

## Problem

Masters and workers each computed the owners of a split by rendezvous hashing, over different lists: a master over the workers that it
considered eligible, a worker over all. With 16 of 200 workers avoided, 8% of the splits left the disk that had them. `SplitBalancer`
moved further splits to even out a stage, and a resize changed the owners before the new ones had a byte. On 40 separate workers, 15 to 29%
of the cache reads came from a peer, although every file was on its owner.

## Design

The leader logs one record: the map in use, the balanced *target* map, and the workers. Only a change of the workers computes a new target.
The map approaches the target through one filling replica per shard, so a shard whose two replicas both move takes two rounds.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to assign | A sweep that keeps every replica within its worker's quota, releases the surplus at even intervals, and deals the free shards by stride scheduling | Any hash function. It gives each worker a binomial share of a scan, and needs a balancer again |
| What a new target starts from | The previous target | The map in use. After a loss it has promoted second replicas, whose workers would then release arbitrary other shards |
| A new cluster | Until a worker reports a scan or a stored byte, each map is computed anew and applies at once. That fact is logged | Asking whether the *registered* workers are empty. After a restart of everything, one empty worker that registers first would discard the map |
| An empty disk | A random id in the data directory. A worker with a new id loses its replicas, and fills them | Letting it read each miss from the second replica, which is the slow phase that the map should prevent |
| A drain | Only a shard that would have no replica left gets a temporary one. The target stays, so a restart undoes it | Removing the worker at once. A rolling restart would move every shard, and give each worker other ones afterwards |
| The shard count | At most 131,072 | 16 per core for 1,000 workers of 32 cores, which is a message of about 4 MB to each worker per change |

## Measurements

Computed from the maps by `PlacementTest`, for workers of one core. *Imbalance* is the largest worker's share of a scan over the mean share,
averaged over 200 scans of 19 files of 30 row groups: one day of the freight history on 40 workers. Independent random placement has about 1.6 on 40 workers (calculated).
*Copies* are new replicas, over twice the shard count times the share of the workers that changed.

| Workers | Copies | Imbalance | Imbalance of a new map |
| --- | ---: | ---: | ---: |
| 40, new | | | 1.23 |
| 40 to 41 | 0.96 | 1.26 | 1.23 |
| 40 to 39 | 0.98 | 1.26 | 1.22 |
| 40 to 32 | 0.98 | 1.28 | 1.07 |
| 8 to 40 | 1.00 | 1.24 | 1.23 |
| 40 to 200 | 0.99 | 2.43 | 2.39 |
| 40, after 50 random replacements | | **1.48** | 1.23 |

These rows were computed before the last change below, which affects only second replicas.

## What failed, and the limits

- Second replicas first followed the same stride order in every round, and the cost of a pair was divided by the cores in integers. On 1,000 workers, one worker's
  131 shards had their second replicas on 53 peers even with the division fixed. A different order in each round gives at least 70% of the possible peers.
- Minimal movement slowly destroys the spacing: the last row misses the target of 1.3. Nothing restores it, because that would copy data without a change of the workers.
  It matters only for first replicas: if the replica with fewer row groups takes the next one, as claims arrange, that map's imbalance is 1.10. The test bounds both figures.
- 570 row groups on 200 workers cannot be even. Second replicas have to take that imbalance.
- A table of files with one row group is placed at random. Without `SplitBalancer`, two such files are on the same of two workers half of the time, which a test of distribution had excluded.
- A worker that is drained for good keeps its shards for 5 minutes, like one that restarts. There is no statement to remove it sooner.

# Changing a view's parallelism

A rescale now [rewrites only the files that several key groups share](stream-state-trees.md).

## Problem

A view's key-group count was fixed at creation, so workers that joined later could take only whole key groups, and SIGTERM
aborted the checkpoint in progress like a crash.

## Options

| Option | Drawback |
| --- | --- |
| Many key groups from the start, as in Flink | Each key group writes two or three blobs per checkpoint. Three views of 200 key groups had a median checkpoint of 1.0 s at 20,000 events/s on a shared machine, against about 0.25 s with 4 |
| Repartition a range when an event first changes it | Not built: its data file would belong to several keyed tasks until the last of them had rewritten its part |
| Repartition everything in the next checkpoint (chosen) | That checkpoint takes time in proportion to the state, and the source's other outputs wait |

Key groups are equal intervals of the hash, so a new one overlaps few old ones for any two counts. It covers their windows with
new ranges, loads each through a filter, and writes it like any changed range. One log entry then replaces all old ranges, so an
abort needs no cleanup, and a view never has ranges of two counts. `RandomViewTest` changes the counts of random views between restores.

Placement limited each view's share of a worker but not the sum, so a new worker could get no key group. The totals are now even.

`bench scenario stream-rescale` doubles the workers, changes the parallelism and drains a worker at 100,000 events/s. In one run on
a shared machine, no checkpoint was aborted and the longest delay from append to visible was 3.6 s.

## Round trips

A restore read a range's base and up to 16 deltas one after the other, and now keeps 6 requests in flight. A commit that expires
snapshots took three consecutive rounds of blob store requests, and now takes one. Neither gain was measured by itself.

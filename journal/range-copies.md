# Copying a shuffle by range

## Problem

A shuffled byte went to its reader, and again to its segment's replica. On 40 separate workers, 45 GB of shuffles caused 32 GB of replicas in 300 s. At 21 ns of CPU time per byte through TCP,
those replicas cost 5.6% of all cores. They would have cost more without their budget of 4 MiB per second and core, which also means that under load many outputs never got a replica.

## Options

| Option | Outcome |
| --- | --- |
| Pull, with a separate replica | The earlier design. It remains for small segments, and with `--disable-features range_copies` |
| The writer pushes pieces as they fill | [Measured earlier](pushed-shuffle.md). Its producers waited for acknowledgements, so one slow holder would stall all of them |
| The writer pushes after the seal, and a reader pulls what has not arrived | Not built. A stage's writers all seal at its end, just as the readers start, so most bytes would race and go twice |
| The task is reported only after its push | Not built: the replica must be asynchronous, and a frozen holder would delay every producer |
| **The holder downloads its range, when the writer asks or when a local reader needs it** | Chosen. One map on the holder removes the race, and the download is an ordinary read with the job's priority |

The pages arrive in the order of their partitions, so a reader takes the complete ones from the unfinished copy. A copy is a segment whose id names its partitions. An inventory after a master's failover
therefore cannot mistake it for the whole output.

The coordinator sees all copies of a segment as one further holder. It learns nothing per range, so its state does not grow with writers times workers. If a copy turns out to be missing, the reader reports a lost input, as for any replica.

**Ranges are contiguous and belong to a stage, not to the placement map.** Consecutive shards are on different workers, so by the map a worker's part of a segment would be 16 or more separate ranges per core, each with its own request and task.
A shuffle that builds a projection will need the map's holders instead.

## Measurements

`bench mixed --scale 2 --nightly-days 60 --query-rate 0.3 --disable-features bucketed_copies` on 6 workers of one core, with the kill; one run each, on a machine that other work kept at three times its cores.
Every answer was right. Times from these runs mean nothing, so only bytes are given.

| MB in the measured 60 s | Whole replicas | Range copies |
| --- | ---: | ---: |
| Sealed segments | 2,461 | 7,581 |
| Sent to readers or first holders | 1,977 | 6,414 |
| Sent only as a replica | 1,284 | 1,430 |
| **Sent per sealed byte** | **1.33** | **1.04** |
| The same in the first 20 s, within the replicas' burst | 1.51 | 0.74, with the last copies still pending |
| Segments with a second copy | About half | All that lived long enough |

With a complete replica of every segment, pulling costs 1 + 5/6 on 6 workers. Range copies cost 1: a sixth goes to a second holder instead of staying local.

In the [trial on separate machines](trial-runs.md), 0.68 to 1.05 bytes were sent per sealed byte. That shows no gain by itself: the earlier design sent 0.86 to 1.07 there, because only a third of its bytes got a replica,
and many other changes came at once. Whole replicas still took 1.2 to 4 GB in 300 s; the inputs of joins with a projection are one source of them. No time was compared.

## Costs and limits

- A holder writes its range to disk and reads it back, about 1 ns per byte, also for a query that ends before the writer would have sent a replica. A query's copies stay in memory for 1.5 s first.
- A range's tasks that an idle worker takes are sent twice. So are those of a join with hot keys, whose layout ignores the ranges.
- Ranges have equal numbers of partitions, whatever the workers' cores.
- After the loss of a writer, its copies are the only ones, and a second loss reruns it.
- The seeded simulation does not model range copies. `RangeCopiesTest` and `RangeCopyRecoveryTest` cover lost writers and holders, full and damaged disks, and eviction.

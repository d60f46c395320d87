# First runs on separate machines

Virtual machines whose traffic goes through tunnels: at least 2 ms round trip and about 140 MB/s a node. Each figure is
from one run.

## The mixed job on 20 workers

3 masters, 3 Garage nodes and 3 brokers of 4 cores, and 20 workers of 1 core and 2 GB of heap. Scale 5, 2 queries/s,
400,000 events/s, 120 s measured, with a power loss on one worker after 60 s.

| Measure | Result |
| --- | --- |
| Answers, batch outputs, events | All right: 426, 5 and 60 million |
| p50, p95 | 2.3 s, 16.1 s |
| Idle p95 of short, medium, heavy queries | 0.39 s, 0.80 s, 3.1 s |
| Nightly join, alone and under load | 31.6 s, 61.3 s (about 2 s alone on one machine with a directory as the store) |
| Checkpoint duration | 4 to 9 s, of which alignment was 0.3 to 1.5 s |
| Power loss to the next checkpoint | 41 s |

The first guess, too little CPU, was wrong: a heavy query took 45 s with 8 s of task CPU, and thread dumps showed the I/O
threads in S3 reads and uploads. One Garage node had sent 9.9 GB for 1.5 GB of tables and the nightly output. Three
things share that bottleneck and are not yet separated by measurement:

- An idle worker takes tasks that prefer another, and then reads their columns from the blob store. On one machine that
  costs little. Here the same scan, repeated on the idle cluster, still blocked for 1.2 to 3.0 s in total.
- Snapshots and view files go to the same three nodes as the nightly table, and no priority reaches across workers.
- Three Garage nodes with three copies each receive every byte.

To try next: wait briefly for the preferred worker before moving a task, snapshots to a peer worker, more Garage nodes.
Larger clusters were not run, because they would measure only this.

## Garage's node key

Garage does not fsync its key files. A power loss two minutes after the first start left `node_key.pub` corrupt on two of
three nodes, and the store never regained its quorum. Crossdock answered with SQLSTATE 58030 meanwhile. Run `sync` after a
node's first start.

## Power loss and random faults

3 masters, 3 Garage nodes, 3 brokers and 4 workers, one machine each, under the workload and history checker of the fault
suite (`RemoteCheck`). A power loss kills the processes without closing their connections and drops unsynced writes.

| Run | Faults | Outcome |
| --- | --- | --- |
| 420 s, commit `fd0ffb3` | Power loss on all workers, then all masters, all blob-store nodes, all brokers, and then on all 13 nodes | No violation. 1,268 queries, 296 acknowledged jobs, 186 table writes, 472 reads of stream outputs |
| 760 s, commit `90a6cb7` | 109 random faults, 2 to 5 s apart: power loss (on workers also with the disk deleted), pauses, full and one-way partitions | No violation. 1,443 queries, 326 acknowledged jobs, 307 table writes, 819 reads of stream outputs |
| 330 s, commit `cf5b97f` | The power losses of the first run again | No violation. 677 queries, 190 acknowledged jobs, 217 table writes, 373 reads of stream outputs |

The only errors were lost or refused connections, 57P03 from a master without a quorum, and three 40001; the first of
those came from a master that had been cut off.

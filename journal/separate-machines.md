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

## Each fault in turn, with times

The same 13 nodes, of 1 or 2 cores. `RemoteCheck` accepts every explicit error and measures no time, so a separate script matched its
history with the times of the faults. A second client added what the workload lacks: transactions that create a role, a table and a
grant; a lookup of that table in the REST catalog; and a spilling aggregation with a known result.

| Run | Faults | Outcome |
| --- | --- | --- |
| 450 s, commit `4b70c6b` | Power loss, pause and partition of one worker, one broker and one Garage node. For a worker also a one-way partition, a lost disk and SIGTERM | No violation and no failed statement. 1,346 queries, 270 jobs, 518 table writes, 310,100 events |
| 330 s, `4b70c6b` | Power loss, pause and partition of the leader and of another master; then power loss on all 13 nodes | No violation. 647 queries, 69 jobs, 206 table writes, 256,300 events |
| 300 s, `4b70c6b` | 43 random faults, about 3 s apart | No violation. 618 queries, 99 jobs, 165 table writes, 208,600 events |
| 235 s, `99eca4a` | Power loss, pause and partition of one broker and one Garage node; a worker's lost disk | No violation and no failed statement. 934 queries, 118 jobs, 254 table writes. Its history was not kept, so it has no times |

All 548 acknowledged catalog transactions of the four runs remained, on every master. In the first three runs, all 386 spilling queries
that returned were right. The five that lost a single worker ran 0 to 3 finished tasks again, and had 19 to 25 tasks.

| Fault, in the first run | Until a later event was visible | Age of the oldest event that a read missed |
| --- | --- | --- |
| None | | 3.2 s |
| Worker: SIGTERM, which took 1.4 s; power loss; pause or partition | 4 s; 5 s; 8 to 9 s | Up to 13 s |
| Broker: power loss; pause; partition | 13 s; 19 s; 23 s, which was after its return at 20 s | Up to 16 s |
| Garage: power loss; pause; partition | 14 s; 15 s; 23 s | Up to 29 s. One rewrite took 44 s |

The broker times include the producer's own failover. Commit `99eca4a` is after the changes that leave an unreachable broker or S3
server sooner.

The master runs first seemed to delay streams by over 100 s. That was the clients: a statement that is in progress on a master that loses
power waits for the socket timeout of 90 s. No read missed an event older than 10 s in the second run, or 17 s in the third. But those
waits thin the load, and after the power loss of all nodes no stream reader was back for 90 s, so that recovery is not timed.

## With caches and view state in trees

Workers had gained a shared disk cache that survives a restart, cached join inputs, compressed shuffles and new view state.
`RemoteCheck` joins only small constant tables, so a second client, which is not in the repository, ran beside it on 13 nodes with the same roles
(workers of 4 cores and 4 GB):

- It repeats five joins and aggregations of 4 million rows with 2 million and 50,000, on plain and bucketed tables, with random filter
  values. About every 15 s it appends, updates, deletes, overwrites or replaces. Each result must equal its own computation for a version
  between the last one that was acknowledged or observed and the last one that was sent.
- It sends about 7,500 events/s to a view of 400,000 keys with `count(DISTINCT)`. Each read must equal a prefix of each partition, and no prefix may decrease.

The *fixed sequence* is: on one worker at a time, power loss, a kill with and without the disk, a pause, and a full and a one-way partition; on
one master, power loss, a lost disk, a pause and a partition; on one Garage node, power loss, a pause and a partition; power loss on two workers, of
which one loses its disk; power loss on all 13 nodes.

| Run | Faults | `RemoteCheck` | Second client |
| --- | --- | --- | --- |
| 450 s, `e816158` | The fixed sequence | No violation. 2,154 queries, 106 jobs, 1,945 reads of stream outputs | All right: 2,615 queries, 54 changes, 257 reads of 3.7 million events |
| 380 s, `6f3810e` with the change of `aa4abfd` | 43 random faults, about 4 s apart | **`AVAILABILITY` violated**: streams did not recover. No other violation in 1,496 queries and 3,379 reads of stream outputs, but the final reads did not run | 1,469 queries and 228 reads were right; the view did not catch up |
| 335 s, `6914347`, which syncs the marker | 39 random faults, about 4 s apart; two Garage nodes lost power about 90 and 140 s after their first start | No violation. 3,799 reads of stream outputs | All right: 1,598 queries, 37 changes, 250 reads of 2.7 million events |


In the second run, two Garage nodes lost power about 95 and 145 s after their first start. That emptied `data/garage-marker`, which `cluster start`
had not synced with the metadata directory, and neither started again. Without a quorum, writes failed with 58030, checkpoints stopped, and restarted
masters could not write their claims. In the first run, a Garage node first lost power 220 s after its start.

In the first run, no fault of workers or of a Garage node failed a statement. Besides conflicts of concurrent writes, the only errors were lost or refused
connections, 57P03, and three 40001 from a master that had been paused or cut off. After its power loss, one worker counted 2,196 failures of its disk cache,
and then 1,518 hits of cached partitions and 1,568 of hash tables.

A read missed events of up to 25 s in that run, and of up to 23 s in a run of `a5d35f2` without any fault. That is close to the limit of 30 s, and far above the
3.2 s of the lighter load above. The cause was not measured.

After a pause or partition, the garbage collector logged five missing manifest lists. The first guess was that it had deleted a pinned version. No client saw
such an error, and three came from a former leader. They are probably delayed attempts that still held a version that had since been released. A failed
attempt is repeated.

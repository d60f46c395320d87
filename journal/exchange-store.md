# The exchange store

## Problem

Shuffle output, spills and snapshots must share one store, survive the loss of a worker, and not delay each other. Most
queries end within a few hundred milliseconds and should pay for none of this.

## Writing to disk

A trial wrote 4 GB while another thread wrote and synced 4 MB, as a checkpoint does:

| Bulk writer | Slowest 4 MB fsync | Bulk GB/s |
| --- | --- | --- |
| None | 15-22 ms | |
| Buffered | 534-625 ms | 0.25 |
| Buffered, `force` every 8 MB | 40-53 ms | 0.32-0.35 |
| Direct I/O | 28 ms | 1.0-1.3 |

So bulk data uses direct I/O. The first 32 MiB of live segments go through the page cache, because a synchronous direct
write would add its latency to every small awaited replica. Chunks are padded to 4 KiB, which costs about 1% of the
space and makes each write independent of the last. Queries later got a larger allowance; see [small-workers.md](small-workers.md).

Shuffle output waits 500 ms before it is written, so a short query's writes are cancelled. The price is that a worker
loss reruns the tasks of the last half second.

## Failing over without the master

A consumer usually starts before its inputs have replicas, so its commit list cannot name them. Options: send each
completed replica to every consumer (a message per producer and worker), or choose the peer when the segment is sealed
and list it at once. We chose the second. If the replica never arrived, the peer answers that it has no such segment,
which is the same loss as before. The master counts a replica only after the writer confirms it.

## Departures from the first design

- Snapshots go to the blob store and not to a peer. Each checkpoint writes view files there anyway, and this removes
  re-replication and inventories from the checkpoint path.
- A restarted worker therefore has nothing to verify. Its shuffle files were never synced, so it deletes them all.
- At first, a replica whose writer was lost was not copied again, so a second loss reran those tasks. Since `6e366c4`, its holder copies it.
- A pushed shuffle, in which the consumer's copy is the replica, was compared later; see [pushed-shuffle.md](pushed-shuffle.md).

## Credits

The first design gave senders credits in advance and took the unused ones back after a barrier. A credit in flight then
races with the barrier. Instead a sender asks for one credit per queued block, so it never holds an unused one. This
costs one round trip per block, overlapped across a queue of four, and sources pre-aggregate, so blocks are few.

## One connection per pair

Separate connections for control and bulk data would avoid head-of-line blocking without any code, but multiply the
sockets at 1,000 workers. We cut messages into 64 KiB frames and keep at most 256 KiB unsent in Netty and 256 KiB in the
kernel (`TCP_NOTSENT_LOWAT`), so a barrier waits for about half a megabyte at worst.

## Small reads from Garage

A 4 KiB range read from a three-node Garage 2.2.0 on loopback took 83-88 ms, longer than a 1 MiB read (62 ms). That
pattern suggests Nagle's algorithm meeting delayed acknowledgements. With `Connection: close` it took 54-58 ms in one
run and 54-66 ms in another, so small reads over plain HTTP send that header. The rest appears to be between Garage's
nodes: with `consistency_mode = "degraded"` it fell to 15 ms, but that mode gives up read-after-write, so we do not use
it. With 4 or 16 concurrent readers a 300 KB read took 23-44 ms, so a worker with S3 runs 16 I/O threads per core.

## Fixed cost of a task

In a flight recording of 3,000 short queries, encoding and decoding messages was 20% of a worker's Java samples, and the
segment store 2%. We left both as they are. A worker runs synthetic scans, joins and aggregations for 3 s before it
registers; the gain from that has not been measured.

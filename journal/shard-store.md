# A shard store that only replicas write

## Problem

The [cluster cache](cluster-cache.md) was tuned where bytes are free. On separate virtual machines of one core, a byte through TCP costs 21 ns of CPU time for both
ends, a buffered read that misses the page cache 1.2 to 1.5 ns, and a direct read 0.25 to 0.3 ns in requests of 1 MiB or 1.7 ns in requests of 64 KiB.
In 300 s of the main job on 8 such workers, scans asked the local caches for 115 GB, **the devices read 277 GB,** 16 to 19 GB came from peers, and 20 GB were written, although the load had left every file on its owner.

- Every reader stored what it fetched, so a worker held three times its share, and evicted its own data.
- A miss was written to disk and then read from it. A writer stored its whole file locally before the owners copied it.
- Reads went through the page cache, with its read-ahead, in pieces of 128 KB, and each first read the file's checksums.

## Design

| Part | Choice | Why |
| --- | --- | --- |
| Who stores | The replicas of the [map](placement-map.md). Footers, deletion vectors and broadcast tables are stored by each reader | All workers with a row group of a file need its footer |
| Unit | One sparse file per split | Moving, evicting and erasing are one `unlink` |
| Checksums | The last 4 bytes of each 4 KB block, mixed with the file's id and the block's index | A range is one read, and no checksum is kept in memory. Pages of 16 KB would add half to a chunk of 32 KB |
| Reads | Direct, up to 1 MiB, with gaps up to 8% of the needed bytes; then one copy into arrays that the scan reuses | Decoders take heap arrays |
| Misses | Pages go to the reader from memory, and to the disk beside that | With direct I/O, a write and then a read would use the device twice |
| Writes | From the writer's memory to the first replica; the second copies from the first | The second can then refuse or postpone, without bytes having crossed the network |
| Fills, second replicas, repairs | One reconciler, which compares lists of the other replica's pages with its own. One budget covers what a worker sends and receives | A lost notification is repaired by the next comparison, so nothing needs to be reliable |
| Eviction | By use (never, once, repeatedly), and within that second replicas first | Strictly evicting second replicas first would let a nightly output that nobody reads displace the replicas of the hot columns |

A worker that missed a deletion could pass the file to its peer, whose own lookup of all files runs only daily. So the reconciler looks up each file that is new to its worker.

## Measurements

One run on one overloaded machine, so only the counters mean anything: 4 workers of one core, Garage, the freight history at scale 2 (597 MB), 88 queries of the mix in 60 s with every answer checked,
and no column cache, derived data or claims.

| Phase | Counter | MB |
| --- | --- | ---: |
| Load | Sent by writers; copied to second replicas; stored | 454; 597; 1,194 |
| Queries | Needed from the local store | 2,548 |
| | Read by the devices, also for peers: 1.01 times the bytes needed by scans and peers, in reads of 286 KB | 2,799 |
| | Read from peers: **8%, against a target of 2%** | 211 |
| | Written to the stores; fetched from the blob store | 10; 2 |

After a restart of all nodes, single executions on that idle cluster fetched nothing from the blob store. q09, q14 and q16 read 617 MB locally and nothing from peers.
**q15 read 61 of its 144 MB from peers,** because its stage is divided by key range, which ignores the map.

On 8 virtual machines of one core with 40 GB of history, one run each, the main job straight after the load. The second run also has the other changes of that time, and both were overloaded,
so only the first two rows are this store's own gain. Direct reads, the page size and the reused arrays were not measured apart.

| Per 300 s | Before | After |
| --- | ---: | ---: |
| Bytes that devices read per byte needed | 2.1 | 1.06 to 1.16 |
| CPU time of the file threads | 15% | 10% |
| Written to the stores; afterwards this includes derived objects | 20 to 23 GB | 12 GB |
| Read from peers | 16 to 19 GB | **11 to 13 GB** |

Nearly all of those peer reads were on workers without the shard. I had assumed that a stable map would end them. But a task that waits 1 s for its worker went to any worker with a free slot
*for that job*, and on a saturated cluster every task waits. At 21 ns per byte, such a task costs far more CPU time than on its replica. A worker now takes the task of an available owner only if this master runs nothing on it.
That cause comes from reading the dispatcher; its share against the stages by key range is unknown, and the gain of the change was not measured for this entry.

## Not built: contiguous columns across row groups

A column chunk is contiguous, and adjacent needed chunks are one read, but a column of a whole shard is not. The costs above are about 100 µs per request and 0.18 ns per byte.
At the measured 280 KB per read that is 0.54 ns per byte, against 0.28 at 1 MiB: 30 CPU-seconds for the 115 GB of the run above, or 1.4% of its 2,100 (calculated).
The gain also needs scans that read a shard's row groups in the order in which they were stored, and erasure within shared files. Decompression costs more, so the store's own encodings should come first, and bring that layout with them.

## What failed

- **Two replicas waited for each other.** Adjacent splits share a page. When each worker was the second replica of one of them and asked the other to fetch it, each found that page in its own
  running fetch, and waited 15 s. The only sign was a test that took 20 s for 800 reads and also for 400; I first blamed the busy machine. A fetch for a peer now never joins one that waits for a peer.
- A header that was too long for its block first dropped runs of stored pages. A fully written split is one run, so many scattered lookups would have lost all of it at a restart. It now drops the record of read pages first.
- The first plan wrote headers only once a second. A worker that is killed just after a load would have lost its newest splits, so each write of pages also writes the header.

- **A resize read the blob store,** which failed its test on a saturated machine. I first suspected the drain, but the counters showed three reads of 70 KB: footers. Readers ask the replicas of a file's
  first split for the footer, whereas the writer had sent it only with the last split. Which reader came first decided whether it was found. The writer now also sends the file's tail with the first split, and the same test fetches nothing.
- The drain had a fault too. It trusted the map, although a second replica copies only from the second scan on while queries run, and it did not wait for a fill that the leader had yet to log.
  A draining worker now asks each staying holder to copy the pages that were read, and waits for their replies.

## Limits

- Stages whose tasks are not made of shards read mostly from peers, in every execution: the root stage of a scan, which keeps the table's order, and stages by key range. The earlier cache stored those bytes on the reader.
  A projection on the key should be preferred to ranges for tables in S3.
- A fixed task that an idle worker takes after its wait is read from peers too. Fixed tasks of local files may still be taken at once, so only scans with claims are scheduled alike for both. `non_replica_read_bytes` counts all of these.
- On [40 workers](forty-workers.md), 6% of the reads came from peers.
- While queries run, a fill copies only the pages that scans have read. If both replicas of a shard move, its other columns come from the blob store later.
- A resize and a drain are tested for right answers and for the bytes that they fetch. Their effect on latency under load was not measured.
- The store keeps Parquet pages, and local tables are still read through the page cache.

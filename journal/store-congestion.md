# Sharing the blob store

All runs used 8 workers of 4 cores and 3 Garage nodes of 2 cores, on separate virtual machines, at freight scale 10. Their speed varied
with other guests. A figure is one run unless several are listed. `docs/blob-store.md` describes the result.

## The cause

Beside the nightly join, the released engine had an analysts' p95 of 36 s and a freshness p99 of 80 s, and the first checkpoint after a kill
came after 72 s. The workers' cores were nearly idle. Each Garage node had about 78 S3 connections, and the single TCP connection between two
Garage nodes held 2 to 7 MB. A PUT needs about five consecutive round trips over those connections, so no priority inside one worker can help it.

A separate client then uploaded 5 MiB objects beside small requests, for 8 s a row:

| Uploads in flight | MB/s | PUT of 100 KB: p50, p90 in ms |
| ---: | ---: | --- |
| 0 | | 97, 148 |
| 2 | 36 | 136, 393 |
| 4 | 51 | 380, 780 |
| 6 | 64; later 54 | 516, 636 |
| 12 | 72; later 70, 60, 69 | 529, 1,406 |
| 32 | 69 | 1,755, 4,286 |

The store is full at about one part per worker. A fixed limit per worker cannot fit both this store and Amazon S3, and a weaker store needs
less than one part per worker.

## Options

We chose windows that each node derives from the delay that it observes. Quotas from the master were not built: they need an estimate of the store's
capacity anyway, and add central work per worker.

| Option | Nightly join alone | Small PUT beside it, p90 |
| --- | --- | --- |
| No limit (released), 1,680 MB | 32, 36 s | |
| First controller: accepted delay in proportion to 1/sqrt(window), 1,680 MB | 45, 44 s | 0.7, 1.0 s |
| Windows at their maximum, 730 MB from here on | 23.5, 21.2 s | 2.7, 4.2 s |
| First controller | 23.5, 21.8 s | 2.7, 1.8 s |
| With a limit on early base latencies, and a restart after idleness | 25.1, 24.3 s | 0.7, 0.7 s |
| **Accepted delay in proportion to 1/window, 0.4 instead of 0.3 s, and a smaller gain** | 22.4, 19.0 s | 0.8, 0.8 s |
| The same with twice the delay | 19.8, 18.9 s | 0.9, 1.1 s |

- The first replies of a job all came from a full store, so the estimated idle latency was 450 to 1,150 ms instead of 200, and the windows grew.
  They also grew at the end of a job, when other workers had finished, and flooded the store at the next start.
- With the square root, noise drove the windows apart: one worker finished after 10 s and another after 23 s, while the store idled.
- The smallest query window was first 2 MB. On 32 workers, checkpoints then raised the latency, and query reads waited 1.8 s each for a window although they were
  not the cause. It is now 8 MB; that change was not measured by itself.
- Dropped: Garage's `block_ram_buffer_max` of 12 MiB, meant to bound the backlog of third copies (35 to 38 MB/s, and no lower latency; 42 to 61 MB/s with 32 MiB);
  unsigned payloads (64 against 59 MB/s, within the noise); pacing the bytes within a request (45 MB/s at a p90 of 0.5 s).

## Checkpoints

A checkpoint has two serial rounds of PUTs, one on the workers and one on the master. What can be cut is their size:

| Change | Effect |
| --- | --- |
| A restore fetches its newest state files and deletion vectors concurrently | Two rounds of about 0.5 s together, instead of up to three requests for each file in turn |
| A row delta merges small manifests | About 15 metadata files per checkpoint instead of 27; the later run also had fewer key groups |
| View files on S3 are always compressed | zstd saves 20 to 60% of sample files |
| Deletions in batches of 10, 16 at a time | Garage deletes a batch's keys one after another. Batches of up to 1,000 timed out for 50 s, and batches of 25 took 5 to 9 s. Since `3ff6eb1`, a batch has 100 |

Compressing snapshots in their 4 KB blocks would save 13 to 46% of them. It was not done, because every lookup would decompress.

| Beside the analysts and the nightly join, with a kill | Analysts' p95 | Checkpoint | Freshness p99 | Kill to checkpoint | Nightly join |
| --- | --- | --- | --- | --- | --- |
| Released, 400,000 events/s | 36 s | | 80 s | 72 s | 70, 114 s |
| Windows and prefetching, 400,000 events/s | 1.8 s | 2 to 9 s | 15.4 s | 13.6 s | 69, 99 s |
| Final windows, compressed views, 100,000 events/s | 0.95 s | About 3 s | 6.9 s | 5.1 s | 60, 72 s |
| All changes, 100,000 events/s, 2 key groups instead of 8 | 0.71 s | About 2 s; once 6.7 s | 9.6 s | 4.8 s | 43, 45 s |

The later rows also have the cluster cache. The freshness target of 5 s is missed, and only the last row recovers within 5 s. At 400,000 events/s the streams alone write 25 MB/s. At any rate, 8 key groups
write about 100 objects per checkpoint, and as many are deleted. That request count keeps a small PUT at about 1 s even after batch work has yielded to 8 MB/s.
Not tried: one object per worker for all its snapshots and deletion vectors, and a second PUT to another server when the first is slow.

## Overload

Four concurrent copies of 13 million rows ran beside the nightly join, the analysts and 100,000 events/s in 8 key groups. Each of them alone can fill the store. All
succeeded, after 114 to 115 s. None of 45 checkpoints was aborted, and the longest took 4.5 s. Freshness p99 was 6.8 s and the analysts' p95 0.73 s.

In this run and the last one above, one read of the nightly output failed on a block that Garage had lost. The sorted output is the same in every run, so Garage shares its blocks with
dropped tables. The likely cause is our benchmark script, which deleted unreferenced blocks early to save disk space. The same sharing may have spared Garage some disk writes.

## Preferring fast servers

While one Garage node is silent, a survivor that asks it first takes 3 s per request. With one mock server of 20 ms and one of 3 s, ten rounds of four PUTs
took 3.9 s with the preference and 30.6 s without, so it stays, as a moving average with a test. It ignores latencies below 1 s: with one request in flight, any weight on latency
sends a worker's whole load to one server. It cannot help if both survivors ask the silent node first.

The slowest statement of `BLOB_STORE_FAULTS` took 13 s before these changes at a load average of 30, and after them 32 s at 75 and 57 s at 130.
Those loads differ too much to show a change of the margin.

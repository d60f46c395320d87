# Checkpoints that commit without the blob store

## Problem

A checkpoint waits for the slowest of the workers' PUTs, and then for the master's. With 30 ms per request and 1% at 1 s, freshness p99 was 2.4 s at an interval of 100 ms, against 0.36 s on a local directory.
A stall of 40 s hid events for 42.

The constraint is that losing every worker's disk must lose no visible row, and that no output may go back.

## Options

| Holders until the upload | After the loss of all workers' disks | Cost |
| --- | --- | --- |
| Two workers | Return to the last uploaded checkpoint and compute again, while readers wait | See below. Not built |
| The Raft log | Nothing is lost | Every byte in the masters' heaps and snapshots, and erased values in the log. Not built |
| **Files on a majority of masters** | Nothing is lost | Every byte reaches every master |

Two workers scale with the cluster, and remain the design for a large one. Reading the code showed what the recomputation needs:

- A second copy of each job's offsets, state manifests, watermarks, cursors and table versions, to return to. A sink's table has other writers, whose commits build on the lost metadata, so it cannot simply return.
  The rows of checkpoints would have to stay outside Iceberg until the upload, with a second read path for every scan, row change, count and top-N shortcut.
- A gate that makes every reader of those tables wait until the offsets have passed the lost ones.
- The same rows again. That needs each lost checkpoint's offsets, clocks, watermarks and lookup versions replayed one by one. `DISTINCT ON` and `ORDER BY` ties also depend on how partitions interleave, which nothing logs.
- A list of outputs that cannot be computed again, and so gain nothing: compacted topics, short retention, volatile functions and all Kafka sinks.

A majority of masters needs none of that. A file is exactly as durable as the entry that names it, and the guarantee already has the limit "a majority of masters keep their disks".
But it puts data on the nodes that must serve 1,000 workers. So it is **off by default**, behind the source option `checkpoint_storage = 'masters'`.

## Design

It lies below `BlobStore`. A file keeps its final location, so Iceberg metadata, state files, scans and backups are unchanged.

1. A task writes to a directory named `pack-0-staged.NAME`. `StagingBlobStore` keeps a file of up to 4 MB in a buffer.
2. Before each acknowledgement, `FileStager` sends the finished files to the coordinator as one batch, with one request in flight. The coordinator syncs it on all masters, and replies after a majority.
   If that fails, the worker writes the files to the store, which is also the backpressure of a full quota.
3. The commit stages its metadata likewise, and logs all durable batches in a `PackGroup`, with the number below which no batch will be logged any more.
4. A reader asks all masters at once, and takes the first that has the file. Once a majority lacks it, it goes to the store and remembers that.
5. `PackExpiry` uploads the files that are not garbage after 20 s, and removes the groups in log order. Later garbage waits for that, as it did for packs.
6. Each master copies the logged batches that it lacks, and deletes those that can no longer be logged. No deletion depends on a timeout.

Two ideas were dropped before they ran. Staging the existing packs would send a lagging view's files to the store, because its pack is sealed by then. And letting only a worker's last acknowledgement wait, as packs did,
is unsafe now that a commit can omit a stale output's acknowledgements.

## Measurements

Three masters and two workers of two cores, three views and a sink, 10,000 events/s, an interval of 100 ms. Garage is behind a proxy that adds 30 ms, and 1 s to 1% of the requests.
One run of 26 s for each setting, at the same time, on a shared machine with a load average of about 100.

| `checkpoint_storage` | `'blob_store'` | `'masters'` |
| --- | ---: | ---: |
| Freshness p50; p99 | 1.52 s; 2.61 s | 0.31 s; **0.54 s** |
| Checkpoint duration p50; maximum | 752 ms; 1,362 ms | 108 ms; 300 ms |
| Checkpoints | 30 | 197 |
| CPU seconds of the three masters, including the polling query | 16.9 | 44.5 |
| The same per checkpoint | 0.56 | 0.23 |
| CPU seconds of the workers; of Garage | 15.1; 21.0 | 30.4; 5.3 |

The masters work more because they commit 6.6 times as often. The two settings were not compared at an equal rate of checkpoints, and the staged bytes per event were not counted.

While Garage was paused for 40 s, a view hid events for at most **3.3 s**, against 42 s before. The target was 0.5 s, which the interval of 2 s in that run excludes.

The fault scenario ran once, with no violation. It is not in the default list while the option is off:

```sh
scripts/test.sh -pl fault-tests -am -Dtest=FaultScenarioTest -Dfaults.scenarios=STAGED_CHECKPOINTS
```

**Its pause of 2 minutes showed a limit that the single view had not.** The jobs stopped committing, and restarted every 31 s with "could not read table metadata". The likely cause is that a commit
reads an older manifest, which has been uploaded and is not in the master's cache. Nothing was lost, but those outputs waited for the store.

## What remains before it can be the default

- Measure the masters at 400,000 events/s with a sink on 200 workers, and the Raft commit latency beside the fsyncs on a real disk. Neither has run.
- Keep the metadata that a job's next commit needs in its master's memory, so that it survives a long outage.
- A power loss has not been tested: the fault suite's tmpfs cannot lose unsynced writes. A full quota is tested only in `StagingServiceTest`.
- A master votes before it has copied the batches that it lacks, and the removal of a master does not wait for the copies. Each leaves about a second in which a second lost disk could take a file's only copy,
  if the third master had missed that file.
- An erasure gives no notice for an absent master, and no metric shows the age of the oldest staged file.
- Then `CheckpointPacks`, `PackPolicy`, the writing half of `FilePack` and `SmallOutputs` can go, and the default interval can fall to 1 s or less.
- If the masters are the limit, workers can hold the batches behind the same `Holders` interface, with the recomputation above.

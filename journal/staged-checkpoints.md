# Checkpoints that commit without the blob store

## Problem

A checkpoint waits for the slowest of the workers' PUTs, and then for the master's. With 30 ms per request and 1% at 1 s, freshness p99 was 2.4 s at an interval of 100 ms, against 0.36 s on a local directory.
A stall of 40 s hid events for 42.

The constraint is that losing every worker's disk must lose no visible row, and that no output may go back.

## Options

| Holders until the upload | After the loss of all workers' disks | Cost |
| --- | --- | --- |
| The Raft log | Nothing is lost | Every byte in the masters' heaps and snapshots, and erased values in the log. Not built |
| Files on a majority of masters | Nothing is lost | Every byte reaches every master. Built in `17e29c8e`, and removed |
| **Two workers** | Compute the checkpoints since the last uploaded one again | Only for jobs that can be computed again |

## The first design: a majority of masters

A file was exactly as durable as the entry that named it, so nothing had to be computed again. The leader uploaded what was still needed after 20 s. But the bytes of 200 workers cannot pass the three nodes that must also serve them.

### Its measurements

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

## The design: two workers

Staging lies below `BlobStore`. A file keeps its final location, so Iceberg metadata, state files, scans and backups are unchanged. Its directory's name has hashes of its two holders' addresses and the minute of the write,
so a reader needs no lookup, and asks no holder for a file older than 15 minutes.

The notes of the first design had listed four obstacles to computing a checkpoint again. Each has a smaller answer than expected.

| Obstacle | Answer |
| --- | --- |
| A second copy of offsets, manifests and table versions to return to | Each *early* commit logs the previous values of the keys that it writes (`CheckpointUndo`), and keeps its garbage there until its files are uploaded. The collector needs no rule for staged files |
| A gate that keeps readers from seeing an output go back | The tables and offsets never return. Only the state does, and the job's commits advance a private position (`Replay`), which replaces the visible one once it includes it. A query that lacks a file waits for that, and starts again |
| Other writers of a sink's table build on lost metadata | One guard in the log's commit (`UploadGuard`) makes every other transaction on the job's outputs, sources or tables wait for the uploads. No statement has code for it |
| The same rows again, through logged clocks, watermarks and lookup versions | Not attempted. A job stages only if its rows are a function of its offsets (`ReplayableJobs`), so no checksum is needed either. The three freight views and an ingest sink are such a job |

**The upload starts at once,** beside the copy to the peer, and whichever ends first makes a batch durable. The plan had been an uploader that writes what is still live every 10 to 30 s. That saves requests,
but needs a consistent cut, and makes each statement and each recovery wait for up to 30 s of files. With the immediate upload, the window of a replay is about one checkpoint, a full quota or a lost peer needs no second path,
and a commit that may not be early merely waits. The price is that the store gets as many requests as without staging, so a short interval multiplies them.

The log names no file and no holder, only a range of batch numbers for each worker. A new epoch asks all workers to upload what they have of those ranges. The table metadata is one more batch of a worker.

### Measurements

The same setup as above, in single runs of 26 s, one after the other, on a shared machine with a load average of 25 to 130.

| Freshness p50; p99, s | Interval of 500 ms | 100 ms | Checkpoint duration p50; maximum at 500 ms |
| --- | ---: | ---: | ---: |
| `'blob_store'` | 1.06; 3.23 | 1.03; 2.39 | 0.45; 2.24 |
| `'workers'`, waiting for a listing in every tenth commit | 0.84; 2.12 | 0.72; 2.24 | 0.37; 1.50 |
| **`'workers'`** | **0.56; 1.04** | 0.59; 1.52 | 0.15; 0.28 |

The masters used 17.6 CPU seconds for 42 checkpoints, against 15.4 for 36 without staging. **The target of 0.5 s is missed, and the first design was faster** (0.54 s): this Garage takes the files of only 1.7 checkpoints per second,
so the pacing sets the interval, and 100 ms gains nothing. For the same reason, an `ALTER SOURCE` waited about 28 s for the backlog in one run. Uploading only what is still live is what stands in the way.

During a pause of Garage for 40 s, a view at 100 ms hid events for at most **2.4 s**, against 42 s without staging.

### Mistakes on the way

- **Early commits had no backpressure.** At an interval of 100 ms, three views and a sink wrote more files than a local Garage took. The backlog grew unseen, and the next statement made the job wait for it.
  That wait timed out after 20 s, and the job showed no event for over a minute: freshness p50 0.54 s, p99 62 s. The first design had hidden this, because it uploaded only what was still live.
  The interval is now at least a twentieth of the backlog's age, and the wait times out only without progress. In a simulation with a slow store, a statement waits 7 minutes without that pacing, and under 1 with it.
  The price is an interval of 2 s after a stall of 40 s, where the longest invisibility had been 1.35 s without pacing.
- Every tenth commit waited up to 1 s for a listing of the table's metadata directory, which the uploads had made slow. An early commit now takes only a finished listing.
- Both designs stopped committing in the fault scenario's outage of the store, this one after 8 s. A commit read a manifest that it had staged 40 checkpoints earlier, and that no cache had. The master now keeps its live staged manifests for 15 minutes.
- The first recovery gave up after 10 minutes without a reply, also with no worker alive. After a downtime beyond Kafka's retention, it would have discarded checkpoints that the workers' disks still had.
  The wait now starts with the first live worker, and lasts an hour if the topic may have lost the events (`UploadRecoveryTest`).
- A hold was first placed only by a transaction that had to wait. A new reader could then commit between a coordinator's check and its early commit. Every guarded transaction now writes the hold, which that commit reads.
- The guard decoded the writes of a restore, which are encoded, and so no restore finished.

### Tests

`CheckpointSimulationTest` stages in 500 schedules, with outages of the store and the loss of any number of disks. After each log entry it checks that no offset has gone back, and that every referenced file is uploaded unless a replay could replace it.
1,500 schedules passed once. `StagedCheckpointTest` blocks the uploads of a real cluster. The fault scenario is not in the default list while the option is off:

```sh
scripts/test.sh -pl fault-tests -am -Dtest=FaultScenarioTest -Dfaults.scenarios=STAGED_CHECKPOINTS
```

Seeds 1 and 2 each had four replays and no violation. After the loss of all disks, the first replay commit took 6 s. Only seed 2 had the pacing and the kept manifests, and its staged outputs advanced through the whole outage of 2 minutes.

## What remains before it can be the default

- A run on separate machines, and the stream classes of `fault-tests` with the option on. A power loss has not been tested: the fault suite's tmpfs cannot lose unsynced writes.
- One output that cannot be computed again keeps its whole job from staging. Lookups, `allowed_lateness` and `retention` need their versions, watermarks and clocks in the replay.
- A worker's loss during an outage of the store stops the job until the store returns, because the next epoch first uploads, and restores from the store.
- `RESUME JOB ... SKIP MISSING OFFSETS` does not move the private position of a replay, so an output whose lost events Kafka has deleted can only be dropped.
- Writes, durable jobs and `REPEATABLE READ` fail instead of waiting for a replay.
- The uploads skip no file that is already garbage. Until they do, the packs must stay, and a shorter default interval multiplies the store's requests.

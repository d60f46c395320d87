# Checkpoints on a busy blob store

## Problem

On 200 workers, freshness p99 was 14 s against a target of 4 s. An event waits for the next barrier and then for its checkpoint, so with an interval of 2 s and a duration D
it takes up to max(2, D) + D. The target needs D below 1.8 s at the 99th percentile. The floor is two serial writes, about 0.25 s on an idle Garage.

A trace of every S3 request showed the chain: about 22 concurrent PUTs of the workers, and then about 20 of the master. A single PUT took 0.1 to 0.15 s, but the master's
round took 0.5 to 0.9 s even without batch work.

## Method

`scripts/emulate-machines.sh` with 3 Garage nodes on links of 800 Mbit/s and tmpfs, 2 workers, and `bench stream` at 60,000 events/s with the sink. A separate program ran
38 blob store clients, as many per Garage node as in the wide run. Each uploaded 30 MB in the batch class, in rounds 5 s apart. The runs had 12 CPUs of their own,
beside other measurements on the same machine. The first two rows alternated.

| Change | Freshness p50 | p99 | Batch round |
| --- | --- | --- | --- |
| None | 2.46; 2.44; 2.48 | 4.8; 5.5; 5.4 | 19 to 33 |
| Batch windows by cluster width, pauses of up to 8 s, a larger commit window, metadata packs | 1.91; 1.90; 1.91 | 3.9; 4.8; 4.3 | **42; 40; 53** |
| **The same with pauses of up to 4 s** | 1.99 | 4.3 | 31; 37 |
| That without the packs | 1.98 | 3.9 | 31; 35 |

- **Batch windows.** A smaller window accepted more delay, up to 1.6 s, so the delay grew with the workers per server. All workers also sent their first part at once. The window
  now starts from the worker's expected share, after a random pause. This gives the whole gain in the table, and **costs the batch uploads about 40% more time** beside a stream.
- **Long pauses were a wrong guess.** A few slow replies made some workers stragglers.
- **Metadata packs** cut the master's writes from 14.4 to 2.8 per checkpoint, and its median phase from 0.90 to 0.35 s, in single runs on a shared disk at a load average of 300.
  On tmpfs they gain nothing, and may not have started. They hold back all deletions for 90 s, so a job uses them only after slow commits.
- **Packs on the workers** were tried first. A worker's pack follows its large files, which adds a third round, and starting them needs a new epoch.
- **The commit window** of 16 MB made a part of a merge wait for 1 s. It now follows the heap. That was not measured by itself.
- **Hedged PUTs were not built.** In Garage's source, a completed version replaces the older ones, and the cleanup of an interrupted request can still mark it aborted.
  As we read it, cancelling the slower of two PUTs of one key could remove the object.

## On 200 workers

| One run each, on the same machines | `20858241` | `e40a87bf` |
| --- | ---: | ---: |
| Freshness p50; p99 | 11.0; 26.9 | 5.4; **13.1** |
| Nightly join: under load; alone | | 25.4; 25.1 |

`49bc4c13` had a p99 of 14.2 s on other machines, where `20858241` had 13.5 s. About 45 checkpoints took over 2 s. The master's phase was mostly 0.1 to 0.6 s, and the workers' 2 to 7 s:

- The slowest checkpoints waited for the sink. Its file exceeds 5 MB after a long checkpoint, and a multipart upload has three serial requests, so the next checkpoint is long too.
  A checkpoint now writes up to 12 MB in one request.
- Snapshots of 32 KB took over 2 s, against a mean write of 0.58 s. A tenth of the machines lost half of their CPU to other guests, so the likely cause is a slow Garage
  node as the endpoint. Checkpoints now prefer endpoints by latency.

**Neither change has run on separate machines.**

## What remains

With D near 5 s, overlapping checkpoints would give 2 + D instead of 2 D. A keyed task requires its previous snapshot to be durable, and the log assumes at most two uncommitted ids,
so that is a redesign. Overlapping only the master's phase would gain little now. Queries also fetched 5.8 GB in that run, with windows of at least 8 MB that do not follow the cluster's width.

The dense run's p99 of 5.6 s has a local warehouse, and was not examined.

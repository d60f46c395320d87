# Writes waited until Garage had excluded a silent node

**Who found it.** The project's fault suite, in `BLOB_STORE_FAULTS`, after [the choice of S3 servers was fixed](requests-returned-to-silent-s3-server.md).

**How it showed.** While one Garage node of three dropped its packets, a transaction of an `UPDATE` and an `INSERT` of one row took 81 s,
against the clients' timeout of 90 s. A separate S3 client measured 3.0 to 3.6 s for every `GET` and `PUT` on both other nodes.

**Cause.** The job history, the logs and thread dumps of that run showed two waits that the store's latency did not require.

1. One checkpoint took 18 s, which started the lag throttle. The following ones took 7 to 9 s and committed the whole backlog, but
   their duration kept the lag near the release threshold of 8 s. The throttle lasted for 40, 47 and 64 s on the three masters, with one batch job each. The `INSERT`
   was queued for 49 s.
2. The leader deleted superseded generation files on the thread that renews its warehouse claim, and every commit waits for a renewal. Garage deletes the keys
   of one request serially, and the request first waits behind those of the garbage collector. That leader acknowledged its writes in groups, 30 s apart.

**Fix.** The throttle also ends at a lag below 15 s, if the last checkpoint covers all offsets that preceded the end of its predecessor. A separate thread deletes
the generation files.

**Cost.** If batch jobs make checkpoints take 10 to 17 s, but the streams keep up, the throttle now applies only while the lag exceeds 15 s.

**Afterwards.** In one run with the same slow requests and a similar load, the slowest statement of that fault took 61 s. That does not measure the fixes: three checkpoint commits took 30 to 43 s,
for a reason that we did not find, and kept the throttle on for most of the fault.

**What remains.** Every request still takes 3 s. An `INSERT` with 12 writer tasks spent 25 s in them, because a task keeps its slot during its upload, and the scenario's
workers have two batch slots each. A commit then makes one or two writes in its table's queue, and up to five requests for a renewal.

**Tests.** `StreamLagMonitorTest.releasesWhenSlowCheckpointsCommitTheWholeBacklog` and
`WarehouseOwnershipTest.confirmsCommitsWhileSupersededGenerationsAreDeleted`. `BlobStoreOutageTest.writerTasksWaitForASlowStoreAtTheSameTime` is an expected failure:
while all uploads are blocked, two of four writer tasks start. More slots would need memory for more open files. No test counts the requests of the commit.

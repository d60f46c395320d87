# DROP SOURCE CASCADE left the views' state on the workers

**Who found it.** An independent model-run test of recorded client histories at 39e6f95.

**How it showed.** The state segments stayed on the workers' disks until a restart.

**Cause.** No later epoch tells a worker to delete them, and `SegmentStore.listJobs` omitted jobs that have only snapshots,
so the worker never asked whether they had ended.

**Fix.** It lists every job. The masters report a stream as live while its lease exists, which also covers a worker that was
disconnected during the drop.

**Test.** `WorkerServerTest.releasesSnapshotsOnlyAfterStreamHasEnded`.

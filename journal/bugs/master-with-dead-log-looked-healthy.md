# A master whose disk was briefly full kept a dead log and reported that it was healthy

**Who found it.** An independent model-run test of the operator's tools, and one of overload, at 39e6f95.

**How it showed.** After one failed log write, the master failed every append while `/health` returned 200. The loss of
another master then stopped the cluster.

**Cause.** After an I/O error, Ratis fails all later writes of the log, but keeps the replica alive, which was all that the
supervisor tested. A failed snapshot was repeated every few milliseconds.

**Fix.** The state machine reports a failed write of the log or of a snapshot. The master is then not ready, and exits. The
supervisor has its own thread, so that no log operation delays it. Cost: a master with a full disk needs a restart, also when
only its snapshot failed.

**Test.** `RaftMetadataLogTest.failedLogWriteIsReported` and `failedSnapshotIsReported`.

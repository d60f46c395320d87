# A full disk emptied small Raft files, and intact masters never started again

**Who found it.** An independent model-run test of the operator's tools at 3466ec89.

**How it showed.** After an election on a full disk, each start failed with "Failed to load raft-meta". After a stop with one free block, the snapshot's digest was empty: a single master exited at each start, and three masters all moved their logs to `raft-corrupt-*`.

**Cause.** Ratis's `AtomicFileOutputStream` renames its temporary file even if the write has failed. It writes `raft-meta` (the term and the vote), `raft-meta.conf` and the digests.

**Fix.** The state machine writes digests itself. Before Ratis starts, `StorageRepair` computes an empty digest again, and gives an empty `raft-meta` the term of the last log entry. `RecoveryGuard` already covers a forgotten term or vote. A master whose log is still empty takes back a log that was discarded with an empty digest. No snapshot is taken while `raft-meta.conf` is empty, because the purge would remove the configuration's only copy.

**Test.** `RaftMetadataLogTest.filesThatAFullDiskHasEmptiedAreRestoredOnAllMasters`, `singleMasterWithoutItsTermContinuesAfterTheTermOfItsLog`, `logsThatWereDiscardedForAnEmptyDigestAreUsedAgain` and `logIsNotPurgedWhileItsConfigurationIsNotStored`.

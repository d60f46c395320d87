# One inverted bit in one master's snapshot digest stopped the cluster

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** The master started, never became ready, won an election, and no master served a query afterwards.

**Cause.** Ratis reports no snapshot if it cannot parse a digest file. The replica then waited for purged entries for ever,
while it voted and led.

**Fix.** Before a replica starts, `StorageVerifier` reads every digest file, and checks that the segments continue the
snapshot without a gap. A log that fails is moved aside and copied from the other masters.

**Test.** `RaftMetadataLogTest.logWithoutItsSnapshotIsCopiedFromThePeers`.

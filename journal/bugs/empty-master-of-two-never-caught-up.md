# An empty master of two never caught up

**Who found it.** An independent model-run test of the operator's tools at 5caccb41.

**How it showed.** One of two masters started with an empty directory. No leader was elected, although the other had the whole log.

**Cause.** Ratis ignores the vote of an empty log, and two masters have no quorum without it.

**Fix.** An empty master reports the bound of its `RecoveryGuard` as its last entry, if the peers with a log intersect every quorum. Two empty masters of three still form no quorum with the third.

**Test.** `RaftMetadataLogTest.emptyMasterOfTwoCatchesUp` and `twoEmptyMastersOfThreeElectNoLeader`.

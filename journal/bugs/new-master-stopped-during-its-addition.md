# A new master stopped if the leader failed during its addition

**Who found it.** `RaftMetadataLogTest.replacesEveryMasterDespiteLeaderCrashes`, which timed out once on a loaded machine.

**How it showed.** The new master's Ratis server closed itself, and the leader repeated the addition for ever. A master process would have exited.

**Cause.** It had copied a configuration without itself when its election timeout passed. Ratis shuts down a candidate that is no voter.

**Fix.** `RefillGuard` pauses its elections from such a configuration until one includes it.

**Test.** `RejoinTest.outlastsALeaderFailureBeforeItsAddition`.

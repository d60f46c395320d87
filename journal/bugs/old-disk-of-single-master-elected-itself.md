# The old disk of a formerly single master elected itself

**Who found it.** An independent model-run test of the operator's tools at 5caccb41.

**How it showed.** A cluster had grown from one master to three. The first master returned with its disk from before the additions, exited with "is an older copy", and advised deleting `_owner`.

**Cause.** The disk's only voter needs no peer, so it passed the comparison of logs. Ratis also elects a single voter without any call that `RecoveryGuard` could withhold.

**Fix.** Before Ratis starts such a log, `SingleVoterCheck` replays it and asks the configured masters that it does not know for their lineage. If one has a longer log of the same history, the master moves its log aside and starts empty.
The cost: a single master whose `masters` setting lists a master that was never added waits until that one answers.

**Test.** `RaftMetadataLogTest.diskOfASingleMasterFromBeforeTheAdditionsCatchesUp` and `singleMasterWaitsForNoDroppedMasterAndKeepsItsLogBesideAnEmptyOne`.

# With five masters, a rejoined master could forget a pending acknowledgement

**Who found it.** The project's own record of known limits at 5caccb41.

**How it showed.** Only with scripted peers: a master with an empty disk voted after it had compared logs with three followers, while the leader was unreachable.

**Cause.** The leader can hold an acknowledgement of the earlier process for an entry that no follower has yet. One more acknowledgement commits it on two disks, and the other three
masters can elect a leader without it. With four voters or fewer, two disks intersect every quorum.

**Fix.** Unless all five have replied, one reply must be from the leader of the latest term, whose log covers every acknowledgement that it holds. Three followers elect a leader
themselves if theirs is lost, so the master waits for one election at most. A forgotten vote needs no such rule: a candidate counts it only within one election timeout, which is shorter than a restart.

**Test.** `RejoinTest.doesNotVoteWhileAnUnreachableLeaderMayCountItsAcknowledgement`.

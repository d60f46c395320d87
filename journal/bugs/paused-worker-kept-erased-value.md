# A paused worker kept an erased value

**Who found it.** An independent model-run test of derived data and batch features at 08d80972.

**How it showed.** Two workers were paused for 13 s during a `DELETE` and `expire_snapshots`. Their bucket files kept the value.

**Cause.** The leader announced each deletion once, to the workers that were live then.

**Fix.** `DeletionBroadcaster` repeats the deletions for a process that registers again. If they exceed its 131,072 locations, the worker
deletes all derived data. Doing that after every reconnection would be simpler, but an overload would then discard every copy. Workers cannot
check their source files, because a part stores only hashes. [A later fix](absent-worker-kept-erased-values.md) covers a restart of the leader.

**Test.** `DeletionBroadcasterTest`.

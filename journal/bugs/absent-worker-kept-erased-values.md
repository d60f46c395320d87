# A worker that was absent during an erasure kept the values

**Who found it.** Independent model-run tests of erasure at 5caccb41.

**How it showed.** A view's worker was paused, the job moved, and a row was erased. After its return, the worker's `segments` still had the row. A bucketed copy kept an erased value
for up to 25 hours if the leader restarted before its worker returned.

**Cause.** The leader's announcements of deleted files did not apply to the local copies of state, which only a deployment removed. The announcements that a worker had missed were only in the leader's memory.

**Fix.** `DeletionReceiver` applies every announcement to all stores of a worker, now including the state. The log entry that removes deleted garbage also raises an index, which the leader sends behind its announcements.
A worker whose index has a gap discards its memory caches, derived data and idle state, and looks up the files of its disk cache. A new process repeats its lookup once the leader knows it, and failed lookups are retried.

| Rejected option | Reason |
| --- | --- |
| Discard after every reconnection | Each restart of a master would discard all copies |
| Look up every source file | A bucketed copy has only hashes of its paths |
| Log the deleted locations | Streams delete files at each checkpoint, and a worker can be absent for any time |

Cost: one small log record per round that deletes files, and a new message, both from cluster version 5. A worker that misses deletions across a change of the leader rebuilds its caches.

**Test.** `AbsentWorkerErasureTest` and `DeletionBroadcasterTest`.

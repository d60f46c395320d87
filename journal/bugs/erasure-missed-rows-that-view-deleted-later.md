# An erasure missed the rows that a view deleted afterwards

**Who found it.** An independent model-run test of erasure at 5caccb41.

**How it showed.** `expire_snapshots` of a view directly after a `DELETE` from its table, or while the view was paused, succeeded. The view then lost the row, but its data and state files kept it.

**Cause.** The call marked only the files that had replaced rows at that moment.

**Fix.** For an output that reads tables or views, the call also stores an `ErasureRequest` and starts a new epoch. The first checkpoint in which the output and all views above it run has every earlier commit. It expires the snapshots, marks the files and removes the request, in one log entry. Waiting in the statement would not have served a paused view, or a `DELETE` in the same transaction. Cost: a second restart of the job, and a new keyspace, so the fix needs cluster version 5.

**Test.** `ErasureTest.erasesARowThatTheViewsReceiveAfterTheCall` and `erasesARowThatTheTransactionOfTheCallDeletes`.

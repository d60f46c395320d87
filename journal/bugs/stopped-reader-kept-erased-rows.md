# Another role's paused view kept the erased rows of its input

**Who found it.** An independent model-run test of the recorded leads at 5caccb41.

**How it showed.** A role with `SELECT` on a view created a `count(*)` of it, and paused that. After `DELETE` and `expire_snapshots`, the view's data file still had the erased email, and no notice said so. Failed readers, and readers of tables, did the same.

**Cause.** A stopped output pins the version that it has read, because it needs the removed rows to retract them. The erasure ignored that pin, and the view's owner cannot resume another role's output.

**Fix.** The erasure resets such a view if it has no source and no lookup: `StoppedReaders` removes its state and its pins. Its rows stay readable. After `RESUME JOB`, it scans its inputs like a new view, and its first commit replaces all rows and errors.
Its own readers wait for that commit, and then scan the difference. The checkpoints that finish a view's erasure repeat the reset, for readers that have stopped since the call.

An output with events, lookups or a sink's writes cannot be computed again, so a reset would lose data. The call names it in a notice, as it does the owner's own outputs, whose resumption is cheaper than a new scan.

| Rejected option | Reason |
| --- | --- |
| Fail the call | Any role with `SELECT` could then stop the whole erasure |
| Let the reader catch up | A failed one cannot, and a paused sink must not write |
| Copy the columns that the reader selects | It copies a whole table, and keeps the value if the reader selects it |
| Release the version, and fail the reader at `RESUME JOB` | Any owner of a table could then destroy another role's state, which expired events cannot rebuild |

Cost: the reset view scans all its inputs again, and its readers are behind it for one commit. The cursor has a new component, from cluster version 5.

**Test.** `StoppedReaderErasureTest`. `ErasureTest.erasesARowThatAnotherRolesPausedViewOfASourceHasRead` is an expected failure for the outputs that cannot be reset.

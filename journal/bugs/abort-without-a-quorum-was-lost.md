# The abort of a write was lost without a quorum

**Who found it.** An independent model-run test of dependency faults at 39e6f95.

**How it showed.** After a `ROLLBACK` of an `UPDATE` while two masters were paused for 35 s, its files stayed, and the table's sink never compacted again.

**Cause.** The abort was sent once. The leader aborts the writes only of a master whose incarnation has ended, and this one survived. The drop of a session's temporary tables had the same fault.

**Fix.** `BackgroundUpdates` repeats both until a quorum confirms them. Each waiting cleanup holds one virtual thread.

**Test.** `BackgroundUpdatesTest.repeatsAnUpdateUntilAQuorumConfirmsIt`.

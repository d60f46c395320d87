# expire_snapshots kept the deleted rows of a replaced table

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** A row was deleted before the cutoff, and the table was replaced after it. After the call, time travel still
returned the row.

**Cause.** The call and the retention removed whole predecessors only, never their restore points.

**Fix.** Both now edit the predecessors too, with the retention of the current table. The leader commits each predecessor's expiry
separately, so a damaged one is still removed when its own retention ends.

**Test.** `TimeTravelTest.expiresTheSnapshotsOfAReplacedTableUpToTheCutoff`.

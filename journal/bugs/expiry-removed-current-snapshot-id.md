# expire_snapshots removed the id of the current snapshot

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** After an `UPDATE`, `expire_snapshots` with an old cutoff made the current snapshot's id 42704, and left a gap
in time from the `UPDATE` until the call.

**Cause.** The call rewrites the manifests that hold bounds of deleted files, and Iceberg gives the result a new snapshot id and
time. The history took both from Iceberg.

**Fix.** A table property records the id and the start of the current version, and an edit that writes no rows keeps the id. A
restore point has a sixth part for that id; five parts are still read. Keeping the old snapshot as a restore point was rejected,
because its manifests hold the bounds that the call must erase. After such a rewrite, `"t$snapshots"` lists another id than other
Iceberg readers see.

**Test.** `TimeTravelTest.keepsTheCurrentSnapshotIdThroughAnExpiry`.

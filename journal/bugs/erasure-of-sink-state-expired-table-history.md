# The erasure of a sink's state expired the history of its table

**Who found it.** An independent model-run test of operations, shortly after 5caccb41.

**How it showed.** After `expire_snapshots` on the error table of a sink with state, the sink's target table had lost every earlier snapshot, so a wrong `DELETE` could not be undone.

**Cause.** The checkpoint that rewrites the state expires the snapshots of the output's tables, which included a sink's target.

**Fix.** Of a sink, only the error table is expired. Expired snapshots cannot be recovered, except from a backup.

**Test.** `ErasureTest.keepsTheSnapshotsOfTheTableOfASinkWhoseStateIsErased`.

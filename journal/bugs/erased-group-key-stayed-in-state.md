# An erased group key stayed in the state of a view

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** After `DELETE`, `REFRESH` and `expire_snapshots`, a state file of a view with `GROUP BY email` or `DISTINCT` still had the email.

**Cause.** A flush stores an emptied group with its key, and only a merge drops it. The erasure requested a merge only for several runs, but a checkpoint that changes every group leaves one.

**Fix.** The condition on the number of runs is gone. Cost: each erasure rewrites the whole state of a view that can have a group without a row.

**Test.** `ErasureTest.erasesTheKeyOfAnEmptyGroup`.

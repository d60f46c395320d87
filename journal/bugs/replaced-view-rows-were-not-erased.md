# expire_snapshots kept a materialized view's replaced rows

**Who found it.** An independent model-run test of access control and erasure at 39e6f95.

**How it showed.** An event replaced one of 20,000 emails in a view. After `expire_snapshots`, a data file, a manifest and a
state segment still had the old one.

**Cause.** A replaced row is only marked in a deletion vector, and its state is only hidden by a newer run. The expiry
rewrote neither.

**Fix.** `ViewErasure` marks the state files with such rows as stale and starts a new epoch, whose restore rewrites them and
their data files. The checkpoint that removes a stale file also expires the earlier snapshots. Both steps are in the log, so
a failure only delays them. Such a call restarts all outputs of the source. The earlier state of a group that `HAVING`
rejected has no row and so no mark, and the first fix kept it. For a view with `HAVING` and several runs, the call now marks all
files, and the restore merges them into one run. That rewrites the view's whole state.

**Test.** `ErasureTest.erasesTheReplacedRowOfAMaterializedView` and `erasesTheReplacedStateOfAGroupThatHavingRejects`.

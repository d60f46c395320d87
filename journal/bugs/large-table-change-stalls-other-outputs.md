# A large table change stalls the other outputs of a job

**Who found it.** An independent model-run history test at 03cb1ed1.

**How it showed.** A job's other outputs waited 13.6 s for a change of 300,000 rows without a fault, and 47.6 s after a worker kill.
The [promise](../../docs/guarantees.md) is 30 s in a healthy cluster, which a larger change can exceed.

**Cause.** After its first scan, a view that has readers, or that reads both tables and views, takes a large table change in its
job's checkpoint (`StateRewrites.canDeferScan`), so that it [commits with its readers](view-committed-large-change-before-its-readers.md).

**Fix.** None was tried; the bug is open.

**Test.** `StateRewritesTest.defersALargeChangeWithItsReaders` is an expected failure. It checks which outputs run beside the
checkpoints, and measures no time. A fix also replaces `defersALargeChangeOnlyIfNoOtherOutputMustCommitWithIt`, which asserts the current selection.

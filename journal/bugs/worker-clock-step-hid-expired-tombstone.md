# A step of a worker's clock hid an expired tombstone

**Who found it.** An independent model-run test of operations at 03cb1ed1. No release had the [sync time](view-kept-key-of-expired-tombstone.md).

**How it showed.** A worker's clock was 30 days ahead for 8 s. A view was later paused for longer than `delete.retention.ms`, and kept a deleted key without an error.

**Cause.** Neither the worker nor the log ever lowered a sync time, so the view counted as current for 30 days.

**Fix.** Each confirmed end that an output reaches replaces its sync time and its deadline. If the output stops before that, a sync time that is over a minute in the future counts as expired.
An independent test of that fix paused a view during the step, and resumed it once the sync time was less than a minute ahead; the key stayed again.
The master therefore stores its own time in place of a later one, and moves the deadline with it.

**Cost.** An output that restarts on a worker whose clock is over a minute behind fails at a gap in its unread records. A master whose clock is behind shortens the permitted pause by that difference.

**Test.** `CompactedTopicTest.currentViewReplacesASyncTimeInTheFuture` and `viewFailsAtAGapIfItsSyncTimeIsInTheFuture`, and `WatermarksTest`.

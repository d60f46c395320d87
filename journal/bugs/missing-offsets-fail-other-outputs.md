# The missing offsets of one output failed the others

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** A view whose unread records were deleted was resumed while the broker was paused. A healthy view of the
source failed with it.

**Cause.** The readers of both views merged before either had fetched, and the failure of a reader counted against all of its
outputs.

**Fix.** `MissingOffsetsException` names the partitions, and only the outputs at the reader's position in them fail.

**Test.** `StreamIsolationTest.failsOnlyTheOutputWhoseOffsetsAreMissing`.

# A resumed sink continued at an earlier drop of the same sink

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** A sink was dropped, created again to replay its topic, and dropped before it had caught up. With `resume` it
then skipped the rest of the replay.

**Cause.** Each drop left a record, and `resume` took the highest offsets.

**Fix.** A drop removes the earlier records with its name whose filter it overlaps. Records of earlier releases have no order,
so among those the highest offsets still count.

**Test.** `StreamHistoryTest.resumesAtTheLatestDropOfTheSink`.

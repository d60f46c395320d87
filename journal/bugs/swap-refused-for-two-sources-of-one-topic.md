# A swap of equal views was refused if they read two sources of one topic

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41, by reading.

**How it showed.** 55000, although both views had the same events.

**Cause.** Each source of one view was compared with each source of the other.

**Fix.** Two different sources are not compared if both views read both.

**Test.** `SinkLifecycleTest.swapsViewsOfTwoSourcesWithDifferentOffsetsInOneTopic`.

# A burst made ordered events late

**Who found it.** An independent model-run test of overload at 5caccb41.

**How it showed.** One transaction added an hour of events to 12 partitions, and a slow view rejected 89,869 of 144,012.

**Cause.** A partition counted as idle until the task had consumed its first chunk of the burst, so the first partition that was read set the
watermark.

**Fix.** An idle partition takes only a time that was known 10 s before its leader confirmed its end. See [idle partitions](../idle-partitions.md).

**Test.** `WatermarkTrackerTest.idlePartitionFollowsAfterTimeout` and `partitionWithoutEventHoldsWatermark`.

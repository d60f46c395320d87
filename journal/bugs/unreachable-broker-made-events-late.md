# An unreachable broker made punctual events late

**Who found it.** An independent model-run test of histories under faults at 5caccb41.

**How it showed.** After 45 s without one broker, a view with 20 s of lateness had 472 of 524 events, and a sink had appended final windows with half
of their counts.

**Cause.** The consumer's lag stays 0 while a leader is silent, so the partition counted as read to its end, and left the watermark.

**Fix.** Every partition holds the watermark. It follows the others only up to an end offset that its confirmed leader has reported: see [idle
partitions](../idle-partitions.md). Final rows now wait during an outage.

**Test.** `WatermarkTrackerTest.partitionHoldsWatermarkUnlessItsLeaderConfirmsItsEnd`, and the output `PUNCTUAL_TOTALS` in `BROKER_FAULTS`.

# A source without an event for one checkpoint lost its watermark delay

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** A join of orders with scans, which declared a delay of a day, rejected a scan that was 4 hours behind the orders.

**Cause.** A source without an event in the interval left the minimum, so the other source's delay applied.

**Fix.** An idle partition takes the highest event time of the output, and subtracts the delay of its own source. With an idle partition, final rows
appear at least 10 s later than before. See [idle partitions](../idle-partitions.md).

**Test.** `AllowedLatenessTest.idleSourceKeepsItsDelayAndFollowsOtherSourceAfterRestart` and `WatermarkTrackerTest.slowPartitionKeepsItsOwnTime`.

# A resumed sink of two sources on one topic lost and repeated events

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41.

**How it showed.** After 10 drops and resumptions of `orders UNION ALL scans` under load, 210 events were missing and 90 repeated.

**Cause.** The record of the second input counted as a replay of the first and removed it, and inputs were matched by topic id.

**Fix.** All ranges of a sink are stored together, each with its source, and an input continues that of its source's id or name. An earlier record
is refused for such a sink. The record is written from cluster version 5 on.

**Test.** `SinkLifecycleTest.resumesEachSourceOfOneTopicAtItsOwnOffsets`.

# A retried scan mixed two states of a compacted source

**Who found it.** An independent model-run test of clients at ea623adf.

**How it showed.** After a worker's loss, a query had 225,000 keys from before a Kafka transaction, and 75,000 from after it.

**Cause.** Since [the fix for compaction](query-lost-keys-to-compaction.md), each attempt extends its scan to the partition's current end. The scheduler kept the consumers of the first attempt.

**Fix.** The scan of a source with a primary key is indeterminate. A query that has returned rows therefore fails if that scan's output is lost with its replica.

**Test.** `CompactedTopicTest.scanThatCanExtendIsIndeterminate`.

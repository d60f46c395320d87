# An output without a primary key skipped compacted events

**Who found it.** An independent model-run test of clients at ea623adf.

**How it showed.** A sink of a compacted topic was paused while Kafka compacted 9 of 10 unread changes of a key. It continued with the last one, without an error.

**Cause.** Only the reader of a source with a primary key looks for the gaps that compaction leaves.

**Fix.** A gap in the backlog from before an output's creation is ordinary. So each position stores the partition's end at the creation, and a gap after that fails the output with 55000.
`SKIP MISSING OFFSETS` moves that end, and a resumed sink inherits it with its offsets. An output of an earlier release takes the first end that it sees. The stored sync time did not suffice: it is one value for all partitions.

The reader sees the markers and the aborted batches, so they are no gaps until compaction removes them too. Kafka then keeps no record of what a gap held:

| Gap | Result |
| --- | --- |
| It starts at the first offset of an aborted transaction that the fetch reply lists | Accepted |
| It ends at an abort marker or an aborted batch, unless the listed transaction starts later | Accepted |
| Any other, also that of an aborted transaction whose marker has expired, or that another producer's record interrupts | The output fails |

An accepted gap can also have held a committed record of another producer. Failing at those would stop every delayed reader of a transactional producer.

**Cost.** A stream decompresses the last partly compacted batch of a fetch twice. A position has one more component, from cluster version 5.

**Test.** `FetchedBatchesTest`, `CompactedTopicTest.viewWithoutAPrimaryKeyFailsIfAnUnreadEventIsCompacted` and `viewWithoutAPrimaryKeyAcceptsGapsBeforeItsCreation`.

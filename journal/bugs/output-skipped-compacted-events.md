# An output without a primary key skipped compacted events

**Who found it.** An independent model-run test of clients at ea623adf.

**How it showed.** A sink of a compacted topic was paused while Kafka compacted 9 of 10 unread changes of a key. It continued with the last one, without an error.

**Cause.** Only the reader of a source with a primary key looks for the gaps that compaction leaves.

**Fix.** A gap in the backlog from before an output's creation is ordinary. So each position stores the partition's end at the creation, and a gap after that fails the output with 55000.
`SKIP MISSING OFFSETS` moves that end, and a resumed sink inherits it with its offsets. An output of an earlier release takes the first end that it sees. The stored sync time did not suffice: it is one value for all partitions.

**Aborted transactions.** The reader sees the markers and the aborted batches, so they are no gaps until compaction removes them too. The first version accepted a gap that started or ended with an aborted transaction.
An independent model-run test showed a false failure if another producer's record interrupted that transaction, and the accepted gaps could hide a committed record.

No rule avoids both errors. These two logs give the same fetch replies after compaction: the batches 1 and 3, the marker, and an aborted transaction that starts at 0.

| Offset | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| Nothing is lost | Aborted | Key `a` | Aborted | Key `b` | Abort marker |
| An event is lost | Aborted | Key `a` | Key `b` | Key `b` | Abort marker |

Sequence numbers do not separate them: the producer of `b` need not be idempotent, and each epoch of the aborting producer starts at 0. So only the listed first offset of an aborted transaction is accepted now.

**Cost.** An output that is behind the compaction of any other aborted record fails, although it has lost nothing (`FetchedBatchesTest.removedRecordsOfAnAbortedTransactionAreNoGap` is expected to fail).
A stream decompresses the last partly compacted batch of a fetch twice. A position has one more component, from cluster version 5.

**Test.** `FetchedBatchesTest`, `CompactedTopicTest.viewWithoutAPrimaryKeyFailsIfAnUnreadEventIsCompacted` and `viewWithoutAPrimaryKeyAcceptsGapsBeforeItsCreation`.

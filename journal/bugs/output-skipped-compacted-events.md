# An output without a primary key skipped compacted events

**Who found it.** An independent model-run test of clients at ea623adf.

**How it showed.** A sink of a compacted topic was paused while Kafka compacted 9 of 10 unread changes of a key. It continued with the last one, without an error.

**Cause.** Only the reader of a source with a primary key looks for the gaps that compaction leaves.

**Still open.** A gap in the backlog from before an output's creation is ordinary, so failing at every gap would stop each new output of a compacted topic. Telling the two apart needs the end offsets at the creation, which no output stores.
The stored sync time does not suffice: it is one value for all partitions, and exists before all have caught up.

**Test.** `CompactedTopicTest.viewWithoutAPrimaryKeyFailsIfAnUnreadEventIsCompacted` is expected to fail.

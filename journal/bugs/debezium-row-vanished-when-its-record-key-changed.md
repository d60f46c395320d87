# A Debezium row vanished when its record key changed

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** After 200 updates of a column of `message.key.columns`, the source and its view had 128 of 200 rows, and no error row.

**Cause.** Debezium sends a deletion under the old key and an insertion under the new one, usually in one millisecond. The partition number broke that tie.

**Fix.** The decoder adds a rank in microseconds to the hidden timestamp: a deletion with a record key, then a row, then a deletion without a record key.
Another comparison in the plan or in `KeyedUpsert` would have reordered stored changes, and retracted rows that a view never had. The rank changes no format. A row that a view has already lost returns with its next change.

Changes without record keys can tie too. A source of cluster version 5 orders those by Debezium's `lsn` or `pos`, in the hidden column `$position`; they miss the fast path of `PlainChanges`.

**`LogAppendTime`.** Two brokers can give the deletion a later timestamp than the insertion. For such records, `ChangeOrder` takes the envelope's time, and then its log position. Records with `CreateTime` keep their order and their fast path.

| Rejected option | Problem |
| --- | --- |
| The log position first | It restarts with a MySQL file or a new database, and an incremental snapshot has none. It decides alone only if an envelope has an `lsn` and no time |
| A deletion affects only its own partition | A row would return after its topic gains partitions |

A tombstone has no envelope, and takes the time of its partition's last deletion if that has its key. If [compaction or a restart hides that](tombstone-without-its-deletion-restored-row.md), its time is an estimate.

**A mirror with `CreateTime`.** One that sets new timestamps lost the row too. A change under a record key with a field outside the primary key is now no later than its envelope's time, in a source of cluster version 5. It misses the fast path.
The first version moved only deletions, so a row outlasted its deletion in a new partition if the mirror lagged, as an independent model-run test showed.
After compaction has removed that deletion, the tombstone has [only its record's time](compacted-tombstone-deleted-moved-row.md).

**Test.** `ChangeSourceTest.rowOutlastsTheDeletionUnderItsEarlierRecordKey`, `changesThatAreAppendedLaterKeepTheirOrder` and `rowOutlastsTheDeletionThatAMirrorCopiesLater`.

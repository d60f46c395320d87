# A Debezium row vanished when its record key changed

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** After 200 updates of a column of `message.key.columns`, the source and its view had 128 of 200 rows, and no error row.

**Cause.** Debezium sends a deletion under the old key and an insertion under the new one, usually in one millisecond. The partition number broke that tie.

**Fix.** The decoder adds a rank in microseconds to the hidden timestamp: a deletion with a record key, then a row, then a deletion without a record key.
Another comparison in the plan or in `KeyedUpsert` would have reordered stored changes, and retracted rows that a view never had. The rank changes no format. A row that a view has already lost returns with its next change.

Changes without record keys can tie too. A source of cluster version 5 orders those by Debezium's `lsn` or `pos`, in the hidden column `$position`; they miss the fast path of `PlainChanges`.

**Still open.** With `LogAppendTime`, two brokers can give the deletion a later timestamp than the insertion.

**Test.** `ChangeSourceTest.rowOutlastsTheDeletionUnderItsEarlierRecordKey`.

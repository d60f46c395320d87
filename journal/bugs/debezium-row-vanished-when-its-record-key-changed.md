# A Debezium row vanished when its record key changed

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** After 200 updates of a column of `message.key.columns`, the source and its view had 128 of 200 rows, and no error row.

**Cause.** Debezium sends a deletion under the old key and an insertion under the new one, usually in one millisecond. The partition number broke that tie.

**Fix.** The decoder adds a rank in microseconds to the hidden timestamp: a deletion with a record key, then a row, then a deletion without a record key.
Another comparison in the plan or in `KeyedUpsert` would have reordered stored changes, and retracted rows that a view never had. The rank changes no format. A row that a view has already lost returns with its next change.

**Test.** `ChangeSourceTest.rowOutlastsTheDeletionUnderItsEarlierRecordKey`.

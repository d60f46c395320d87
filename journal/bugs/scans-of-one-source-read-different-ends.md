# Two scans of one source read different ends

**Who found it.** An independent model-run test of clients at ea623adf.

**How it showed.** Beside a producer, `SELECT count(*) FROM events WHERE id > (SELECT max(id) FROM events)` was up to 69.

**Cause.** Each scan asked Kafka for the end offsets.

**Fix.** `FileListings` keeps the ranges of each source for the statement.

A scan of a source with a primary key still extended its own range at a compaction gap. `KeyedScanSharing` now makes all scans of such a source reads of one stage, which costs an exchange of its changes, before any filter.

**Still open.** Each iteration of a recursive query is a job of its own, whose scan extends again. Only constant rows outlive such a job, and their limit of a million values would refuse the recursion over a large source.
`CompactedTopicTest.iterationsOfARecursiveQueryReadTheSameRecords` is expected to fail.

**Test.** `StreamOffsetsTest.scansOfOneStatementReadTheSameOffsets` and `CompactedTopicTest.scansOfOneQueryShareTheirRecords`.

# Two scans of one source read different ends

**Who found it.** An independent model-run test of clients at ea623adf.

**How it showed.** Beside a producer, `SELECT count(*) FROM events WHERE id > (SELECT max(id) FROM events)` was up to 69.

**Cause.** Each scan asked Kafka for the end offsets.

**Fix.** `FileListings` keeps the ranges of each source for the statement. A scan that meets a compaction gap in a source with a primary key still extends its own range.

**Test.** `StreamOffsetsTest.scansOfOneStatementReadTheSameOffsets`.

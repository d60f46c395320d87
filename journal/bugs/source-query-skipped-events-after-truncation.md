# A query on a source skipped new events after a truncation below its startup offset

**Who found it.** An independent model-run test of the core at f0d47fe.

**How it showed.** A source with `startup_mode = 'latest'` started at offset 200. An unclean leader election truncated the log to 100,
and 150 events followed. `SELECT` on the source returned 50 of them without an error.

**Cause.** A query used the startup offsets without their leader epochs, which views and sinks validate.

**Fix.** If a partition's leader epoch is later than the stored one, the query validates the offset, and starts at the truncation
if there is one. Cost: the planning of such a query opens a Kafka consumer.

**Test.** `KafkaSourceTest.scansLargeRecordsAndDetectsATruncatedLog`.

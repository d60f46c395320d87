# A truncation before a view's first record lost events without an error

**Who found it.** An independent model-run test of the core suspected it from the code, and another reproduced it at 082ba95.

**How it showed.** A view was at offset 10 after `SKIP MISSING OFFSETS`, and a new view started there because Kafka had deleted the
earlier records. The partition then lost its log, and received 20 events from offset 0. Both views counted 10 of them and kept running.

**Cause.** A position took its leader epoch from the last consumed record. These positions had none, so the consumer did not validate them.

**Fix.** A start or skip position above offset 0 gets the partition's current leader epoch. A position that older code stored without
one gets it with its next record, as before.

**Test.** `KafkaSourceTest.scansLargeRecordsAndDetectsATruncatedLog`.

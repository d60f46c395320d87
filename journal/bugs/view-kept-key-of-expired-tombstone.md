# A view kept a key whose tombstone had expired unread

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** A view that was paused for longer than `delete.retention.ms` resumed without an error, and kept a deleted key.

**Cause.** A reader detected only offsets below the start of the log.

**Fix.** Each checkpoint logs the time up to which an output has read its sources with a primary key, by the end offsets of confirmed leaders. If that
time is older than the topic's `delete.retention.ms` at a gap in the offsets, the output fails with 55000. Record timestamps were rejected for that
time, because producers set them. Each reader of such a source sends two more requests per second to its brokers.

An independent model-run test at ea623adf then raised `delete.retention.ms` after the failure, and a plain `RESUME JOB` kept the key. The failure now resets the stored sync time, so it repeats until the offsets are skipped.

A retention that was raised during the pause still hid the removal. From cluster version 5, each checkpoint therefore also logs a deadline: the sync time plus the least retention that the reader has seen since then.
Kafka does not tell when a setting changed, so an output also fails if the raise came in time. Each reader asks for the setting once per second.

**Test.** `CompactedTopicTest.viewFailsIfTombstoneCanHaveExpired`, `viewFailsIfTheRetentionIsRaisedAfterTheTombstoneExpired` and `viewAcceptsGapWithinTombstoneRetention`.

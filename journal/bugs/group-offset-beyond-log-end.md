# A group offset beyond the log's end skipped later events

**Who found it.** An independent model-run test of the assumptions about Kafka at 39e6f95.

**How it showed.** A group had offset 100 in a topic of 10 records. A source with `group_offsets` omitted the next 90 events.

**Cause.** Kafka accepts any committed offset, and `CREATE SOURCE` did not compare it with the log.

**Fix.** `CREATE SOURCE` fails with 55000 if the offset exceeds the high watermark, or if its leader epoch shows a truncation. A
`startup_timestamp` more than a minute in the future, which read the events before it, is 22023. A timestamp is now also found
behind an open Kafka transaction.

**Test.** `StreamHistoryTest.refusesStartupPositionBeyondTheLogEnd`.

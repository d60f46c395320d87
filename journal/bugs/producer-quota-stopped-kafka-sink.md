# Under a producer quota, a Kafka sink with a backlog never published

**Who found it.** An independent model-run test of the Kafka connectors at 5caccb41.

**How it showed.** With 512 KiB/s and 20 MB of events, the topic had only aborted records after 141 s.

**Cause.** The publisher queued 16 MB at once, so its limit of 5 s per transaction never applied. The records expired after 15 s, and each
retry had the same size.

**Fix.** `SendWindow` bounds the queued bytes. It starts at 16 KB, grows by an eighth while a flush takes under a second, and halves otherwise.
The limits of a transaction are checked after each message. A new publisher waits for about 60 flushes until its window is 16 MB.

**Test.** `KafkaSinkLifecycleTest.publishesBacklogThatExceedsTheDeliveryTimeoutUnderAQuota`.

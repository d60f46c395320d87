# A stale Kafka leader made a sink publish messages twice

**Who found it.** A reading of the code, confirmed by an independent model-run test of histories under faults at 5caccb41.

**How it showed.** After a restart while a resumed broker was stale, a `read_committed` consumer got 100 messages twice, and 2 of 6 sinks stayed
failed.

**Cause.** A new publisher read the progress topic only up to the stale end offset.

**Fix.** The end is the offset of a tombstone that the publisher writes with `acks=all`, which a stale leader cannot acknowledge. Each takeover costs
one more write.

**Test.** The stale broker of `BROKER_FAULTS`, whose checker reads the topic of a Kafka sink.

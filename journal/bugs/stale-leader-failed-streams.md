# A stale Kafka leader failed streams with a false truncation

**Who found it.** The scenario `BROKER_FAULTS`, intermittently, and an independent model-run test of histories under faults at 5caccb41.

**How it showed.** Outputs that restarted while a paused broker resumed stayed failed with 55000. By the code, so did those of a topic that was
created again during the pause.

**Cause.** The leader of an older epoch knows no end of the position's epoch, which the consumer reports as a truncation. It also reports the former
topic's id.

**Fix.** A reader continues with a new consumer, and fails only if the replicas confirm the older epoch or the other id. See [stale
leaders](../stall-after-broker-pause.md).

**Test.** `StreamOffsetsTest.sinkContinuesAfterReplyOfStaleLeader` and `sinkIgnoresTopicIdOfStaleBroker`, and the stale broker of `BROKER_FAULTS`.

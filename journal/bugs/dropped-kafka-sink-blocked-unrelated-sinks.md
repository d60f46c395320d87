# A dropped Kafka sink blocked unrelated sinks of its topic

**Who found it.** An independent model-run test of [the fix for repeated messages](recreated-kafka-sink-repeated-messages.md).

**How it showed.** After a drop, a sink of another table, or with a disjoint filter, was 55000 on the same topic. So was the resumption of a sink beside a second one.

**Cause.** The check applied the rules of tables, which have one writer for each event. Its record had neither the sink's tables nor the Kafka cluster.

**Fix.** The record has both, and the filters must overlap. A resumption marks the record that it continues, because equal offsets do not relate two sinks of a topic.
A sink that an earlier release created has no cluster id, and its record matches every cluster.

**Test.** `KafkaSinkLifecycleTest.droppedSinkOfTablesBlocksOnlySinksOfItsRows`, `droppedSinkDoesNotBlockADisjointFilter` and `eachSinkOfATopicResumesAtItsOwnOffsets`.

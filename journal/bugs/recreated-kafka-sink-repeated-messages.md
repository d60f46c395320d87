# A Kafka sink could not be changed without publishing everything again

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** After a drop, a new sink published all earlier events again, and an upsert key that its query excluded never got a tombstone.

**Cause.** The drop of a Kafka sink recorded nothing, and its creation had no check.

**Fix.** A topic is a `SinkTarget` like a table, so `startup_mode = 'resume'`, `allow_duplicates` and the 55000 apply. A topic that never had a record
counts as empty. The record is written from cluster version 5 on.

**Test.** `KafkaSinkLifecycleTest.continuesADroppedSinkWithoutRepeatingMessages` and `sinkOfTablesNeedsANewTopicAfterItsDrop`.

# A Kafka sink of two sources on one topic could not be split

**Who found it.** An independent model-run test of Kafka sinks, as a lead that a later test reproduced.

**How it showed.** After the drop, one new sink resumed one source. The sink that resumed the other source was refused with 55000, although both had ended at the same offsets.

**Cause.** Among ranges with equal ends, each resumption chose the first and marked it as continued, whatever its source.

**Fix.** An input's own range comes first.

**Test.** `KafkaSinkLifecycleTest.eachSourceOfOneTopicCanHaveItsOwnSuccessor`.

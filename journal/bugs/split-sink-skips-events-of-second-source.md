# The second successor of a split Kafka sink skips events

**Who found it.** A model-run review of the resumption of split sinks, as a lead that a test on separate processes reproduced.

**How it shows.** A Kafka sink reads two sources of one topic, and is dropped. A sink with its name resumes the first source, publishes more events and is dropped.
A sink that then resumes the second source starts at that successor's offsets, without an error.

**Cause.** `DroppedSinkRecorder.retirePredecessors` removes each range of the earlier sink at its successor's drop, also that of the source which nothing has continued.

**Fix.** The drop of a resumed Kafka sink keeps the ranges of other sources that nothing has continued. Keeping them is not sufficient, because `DroppedSink.findPredecessor` prefers the latest range of a name.
So among the ranges of one name, a source sees only its own. If another name selects another source's range with other offsets, the resumption is 55000.

**Test.** `KafkaSinkLifecycleTest.secondSuccessorResumesAtItsOwnOffsetsAfterTheDropOfTheFirst`.

# The second successor of a split Kafka sink skips events

**Who found it.** A model-run review of the resumption of split sinks, as a lead that a test on separate processes reproduced.

**How it shows.** A Kafka sink reads two sources of one topic, and is dropped. A sink with its name resumes the first source, publishes more events and is dropped.
A sink that then resumes the second source starts at that successor's offsets, without an error.

**Cause.** `DroppedSinkRecorder.retirePredecessors` removes each range of the earlier sink at its successor's drop, also that of the source which nothing has continued.

**Fix.** None; no code was tried. Keeping that range is not sufficient: `DroppedSink.findPredecessor` prefers the latest range of a name and filter, and after
a change of the filter, the kept range would make an ordinary resumption ambiguous. A range must be retired and offered for each source separately.

**Test.** `KafkaSinkLifecycleTest.secondSuccessorResumesAtItsOwnOffsetsAfterTheDropOfTheFirst`, which is expected to fail.
